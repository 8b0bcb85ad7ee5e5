package history

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestCheckCounter(t *testing.T) {
	for _, test := range []struct {
		name string
		// Values 2 and 3 both increment value 1.
		secondStatus, thirdStatus kv.Status
		isExact                   bool
	}{
		{"one succeeds", kv.StatusOK, kv.StatusConditionFailed, true},
		{"both are unknown", kv.StatusUnknown, kv.StatusUnknown, true},
		{"both succeed", kv.StatusOK, kv.StatusOK, false},
		{"a refused one counts", kv.StatusRetry, kv.StatusConditionFailed, false},
	} {
		h := History{}
		for index, status := range []kv.Status{kv.StatusOK, test.secondStatus, test.thirdStatus} {
			increment := NewIncrement(ValueID(min(index, 1)), ValueID(index+1))
			increment.IsWrite, increment.Status = true, status
			h["k"] = append(h["k"], &increment)
		}
		if count, err := h.CheckCounter("k", 2); (err == nil) != test.isExact || err == nil && count != 2 {
			t.Errorf("%s: count is %d and error is %v", test.name, count, err)
		}
	}
}
