package history

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// NewIncrement returns the compare-and-swap that replaces current, the value that a read of a counter returned, by next.
// A counter's count is the number of such steps that lead from no value to its value.
func NewIncrement(current, next ValueID) Operation {
	if current == ValueAbsent {
		return Operation{Value: next, Condition: kv.ConditionAbsent}
	}
	return Operation{Value: next, Condition: kv.ConditionEquals, Expected: current}
}

// CheckCounter returns the count of a key that only increments wrote, and that held final after they had all returned.
// It fails unless the count includes every acknowledged increment and no refused one.
func (h History) CheckCounter(key string, final ValueID) (count int, err error) {
	uncounted := map[ValueID]*Operation{}
	for _, o := range h[key] {
		if o.IsWrite {
			uncounted[o.Value] = o
		}
	}
	for value := final; value != ValueAbsent; count++ {
		increment := uncounted[value]
		if increment == nil || increment.Status != kv.StatusOK && increment.Status != kv.StatusUnknown {
			return count, fmt.Errorf("counter %q includes value %d, whose increment is %v", key, value, increment)
		}
		delete(uncounted, value)
		value = increment.Expected
	}
	for _, o := range h[key] {
		if uncounted[o.Value] == o && o.Status == kv.StatusOK {
			return count, fmt.Errorf("counter %q with count %d lost the increment %v", key, count, o)
		}
	}
	return count, nil
}
