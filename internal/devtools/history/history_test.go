package history

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestHistoryCheckSeparatesLegalFromIllegal(t *testing.T) {
	read := func(value ValueID) Operation { return Operation{Value: value} }
	write := func(value ValueID, status kv.Status) Operation {
		return Operation{IsWrite: true, Value: value, Status: status}
	}
	writeIfAbsent := func(value ValueID, status kv.Status) Operation {
		return Operation{IsWrite: true, Value: value, Status: status, Condition: kv.ConditionAbsent}
	}
	const ok, unknown, conditionFailed = kv.StatusOK, kv.StatusUnknown, kv.StatusConditionFailed
	for _, test := range []struct {
		name       string
		operations []Operation
		isLegal    bool
	}{
		{"current read", []Operation{write(1, ok), read(1), write(0, ok), read(0)}, true},
		{"stale read", []Operation{write(1, ok), write(2, ok), read(1)}, false},
		{"lost write", []Operation{write(1, ok), read(0)}, false},
		{"refused write is read", []Operation{write(1, kv.StatusRetry), read(1)}, false},
		{"unknown put takes effect late", []Operation{write(1, unknown), write(2, ok), read(2), read(1)}, true},
		{"unknown put takes effect twice", []Operation{write(1, unknown), read(1), write(2, ok), read(1)}, false},
		{"unknown put is read before its call", []Operation{read(1), write(1, unknown)}, false},
		{"unknown delete takes effect late", []Operation{write(0, unknown), write(1, ok), read(0)}, true},
		{"unknown delete takes effect twice", []Operation{write(0, unknown), write(1, ok), read(0), write(2, ok), read(0)}, false},
		{"unknown delete of another value excuses a loss", []Operation{
			write(1, ok), read(1), write(2, ok), {IsWrite: true, Status: unknown, Condition: kv.ConditionEquals, Expected: 1}, read(0),
		}, false},
		{"unknown delete of an absent key excuses a loss", []Operation{write(1, ok), writeIfAbsent(0, unknown), read(0)}, false},
		{"unread put fails a condition", []Operation{write(1, unknown), writeIfAbsent(2, conditionFailed)}, true},
		{"condition fails without cause", []Operation{writeIfAbsent(2, conditionFailed)}, false},
		{"condition is ignored", []Operation{write(1, ok), writeIfAbsent(2, ok)}, false},
	} {
		h := History{}
		for index, o := range test.operations {
			o.Start.Order, o.End.Order = int64(2*index), int64(2*index+1)
			h["key"] = append(h["key"], &o)
		}
		if err := h.CheckLinearizability(); (err == nil) != test.isLegal {
			t.Errorf("%s: CheckLinearizability returned %v", test.name, err)
		}
	}
}

func TestUnknownWriteMayFollowAnExpiryUntilItIsRead(t *testing.T) {
	for readTime, isLegal := range map[time.Duration]bool{4 * time.Second: false, 6 * time.Second: true} {
		operations := []*Operation{
			{IsWrite: true, Value: 1},
			{IsWrite: true, Value: 2, Status: kv.StatusUnknown, Condition: kv.ConditionAbsent},
			{Value: 2, End: Instant{Elapsed: readTime}},
		}
		for index, o := range operations {
			o.Start.Order, o.End.Order, o.Lifetime = int64(2*index), int64(2*index+1), 5*time.Second
		}
		if err := (History{"key": operations}).CheckLinearizability(); (err == nil) != isLegal {
			t.Errorf("with a read at %v, CheckLinearizability returned %v", readTime, err)
		}
	}
}
