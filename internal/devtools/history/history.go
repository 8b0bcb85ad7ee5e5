// Package history checks what clients observed of single keys against a linearizable register.
// The simulator and the fault tests of real processes share it.
package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// ValueID numbers the puts of a run. Every put writes a distinct value.
type ValueID int

const (
	// ValueAbsent is what a delete writes, and what a read of a missing key returns.
	ValueAbsent ValueID = 0
	// valueUnread stands for the value of any put that timed out and that no read returned.
	valueUnread ValueID = -1
)

// Instant orders calls and returns exactly; Elapsed is only for reports.
type Instant struct {
	Order   int64
	Elapsed time.Duration
}

// Operation is what a client saw of one get or write. A scan is recorded as a get of each key that it covered.
type Operation struct {
	Client     string
	Start, End Instant
	IsWrite    bool
	// Value is what was read or written; a delete writes ValueAbsent.
	Value     ValueID
	Condition kv.Condition
	Expected  ValueID
	Status    kv.Status
	// IsCountedDelete is as in kv.Request.
	IsCountedDelete bool
	// Lifetime, unless it is zero, is the time from the start of a put after which its value may expire.
	Lifetime time.Duration
}

// String describes the operation in one line.
func (o *Operation) String() string {
	action := fmt.Sprintf("read %d", o.Value)
	if o.IsWrite {
		action = fmt.Sprintf("write %d%s: %v", o.Value, [...]string{"", " if absent", " if present", fmt.Sprintf(" if %d", o.Expected)}[o.Condition], o.Status)
	}
	return fmt.Sprintf("%.6f to %.6f %s %s", o.Start.Elapsed.Seconds(), o.End.Elapsed.Seconds(), o.Client, action)
}

// convertOperations drops refused writes and bounds the unknown ones. A put that was read took effect before that read returned.
func convertOperations(operations []*Operation) (converted []porcupine.Operation) {
	firstReadEnds := map[ValueID]Instant{}
	for _, o := range operations {
		if previous, isRead := firstReadEnds[o.Value]; !o.IsWrite && o.Value != ValueAbsent && (!isRead || o.End.Order < previous.Order) {
			firstReadEnds[o.Value] = o.End
		}
	}
	for _, o := range operations {
		input, end := *o, o.End.Order
		if o.IsWrite && o.Status == kv.StatusUnknown {
			end = o.Start.Order
			if readEnd, isRead := firstReadEnds[o.Value]; isRead {
				input.Status, end = kv.StatusOK, max(readEnd.Order, end)
				// The previous value may have expired after the client gave up.
				input.End.Elapsed = readEnd.Elapsed
			}
		} else if o.IsWrite && o.Status != kv.StatusOK && o.Status != kv.StatusConditionFailed {
			continue
		}
		converted = append(converted, porcupine.Operation{Input: &input, Call: o.Start.Order, Return: end})
	}
	return converted
}

// dropOverwrittenPuts omits each put that nobody read and whose interval contains that of an unconditional write.
// Any legal order of the rest stays legal with such a put just before that write. The search is exponential in the number of concurrent puts.
func dropOverwrittenPuts(operations []porcupine.Operation) (kept []porcupine.Operation) {
	isObserved := map[ValueID]bool{ValueAbsent: true}
	for _, operation := range operations {
		o := operation.Input.(*Operation)
		isObserved[o.Expected] = true
		if !o.IsWrite {
			isObserved[o.Value] = true
		}
	}
	earliestReturn := int64(math.MaxInt64)
	for _, operation := range slices.SortedFunc(slices.Values(operations), func(a, b porcupine.Operation) int { return cmp.Compare(b.Call, a.Call) }) {
		if o := operation.Input.(*Operation); o.IsWrite && o.Status == kv.StatusOK && o.Condition == kv.ConditionNone {
			if earliestReturn <= operation.Return && !isObserved[o.Value] {
				continue
			}
			earliestReturn = min(earliestReturn, operation.Return)
		}
		kept = append(kept, operation)
	}
	slices.Reverse(kept)
	return kept
}

// History holds the finished operations of each key.
type History map[string][]*Operation

// CheckLinearizability reports the first key whose operations no sequential order explains.
func (h History) CheckLinearizability() error {
	for _, key := range slices.Sorted(maps.Keys(h)) {
		converted := convertOperations(h[key])
		if !isLinearizable(converted) {
			return fmt.Errorf("the history of key %q is not linearizable; value 0 is no value\n%s", key, describeViolation(h[key], converted))
		}
	}
	return nil
}

func isLinearizable(operations []porcupine.Operation) bool {
	// An omitted put can be the only explanation of a condition's outcome, so only the whole history proves a violation.
	return porcupine.CheckOperations(registerModel, dropOverwrittenPuts(operations)) || porcupine.CheckOperations(registerModel, operations)
}

// describeViolation lists the operations around the end of the longest order that is legal.
func describeViolation(operations []*Operation, converted []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(registerModel, converted, 0)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var unexplained *Operation
	for index, candidate := range converted {
		if o := candidate.Input.(*Operation); !slices.Contains(longest, index) && (unexplained == nil || o.End.Order < unexplained.End.Order) {
			unexplained = o
		}
	}
	const precedingCount = 12
	sorted := slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.Start.Order, b.Start.Order) })
	unexplainedIndex := slices.IndexFunc(sorted, func(o *Operation) bool { return o.Start == unexplained.Start })
	var text strings.Builder
	for index, o := range sorted {
		isNear := index >= unexplainedIndex-precedingCount || o.End.Order > unexplained.Start.Order
		if isSource := o.IsWrite && o.Value == unexplained.Value && o.Value != ValueAbsent; isSource || isNear && o.Start.Order < unexplained.End.Order {
			fmt.Fprintf(&text, "  %v\n", o)
		}
	}
	return fmt.Sprintf("%sfirst unexplained: %v", &text, unexplained)
}
