package sim

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/kv"
)

func TestHistoryCheckSeparatesLegalFromIllegal(t *testing.T) {
	read := func(value valueID) operation { return operation{value: value} }
	write := func(value valueID, status kv.Status) operation {
		return operation{isWrite: true, value: value, status: status}
	}
	writeIfAbsent := func(value valueID, status kv.Status) operation {
		return operation{isWrite: true, value: value, status: status, condition: kv.ConditionAbsent}
	}
	const ok, unknown, conditionFailed = kv.StatusOK, kv.StatusUnknown, kv.StatusConditionFailed
	for _, test := range []struct {
		name       string
		operations []operation
		isLegal    bool
	}{
		{"current read", []operation{write(1, ok), read(1), write(0, ok), read(0)}, true},
		{"stale read", []operation{write(1, ok), write(2, ok), read(1)}, false},
		{"lost write", []operation{write(1, ok), read(0)}, false},
		{"refused write is read", []operation{write(1, kv.StatusRetry), read(1)}, false},
		{"unknown put takes effect late", []operation{write(1, unknown), write(2, ok), read(2), read(1)}, true},
		{"unknown put takes effect twice", []operation{write(1, unknown), read(1), write(2, ok), read(1)}, false},
		{"unknown put is read before its call", []operation{read(1), write(1, unknown)}, false},
		{"unknown delete takes effect late", []operation{write(0, unknown), write(1, ok), read(0)}, true},
		{"unknown delete takes effect twice", []operation{write(0, unknown), write(1, ok), read(0), write(2, ok), read(0)}, false},
		{"unread put fails a condition", []operation{write(1, unknown), writeIfAbsent(2, conditionFailed)}, true},
		{"condition fails without cause", []operation{writeIfAbsent(2, conditionFailed)}, false},
		{"condition is ignored", []operation{write(1, ok), writeIfAbsent(2, ok)}, false},
	} {
		h := history{}
		for index, o := range test.operations {
			o.start.order, o.end.order = int64(2*index), int64(2*index+1)
			h["key"] = append(h["key"], &o)
		}
		if err := h.checkLinearizability(); (err == nil) != test.isLegal {
			t.Errorf("%s: checkLinearizability returned %v", test.name, err)
		}
	}
}
