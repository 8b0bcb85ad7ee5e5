package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/internal/kv"
)

// valueID numbers the puts of a run. Every put writes a distinct value.
type valueID int

const (
	valueAbsent valueID = 0
	// valueUnread stands for the value of any put that timed out and that no read returned.
	valueUnread valueID = -1
)

// instant orders calls and returns exactly; elapsed is only for reports.
type instant struct {
	order   int64
	elapsed time.Duration
}

// operation is what a client saw of one get or write. A scan is recorded as a get of each key that it covered.
type operation struct {
	client     string
	start, end instant
	isWrite    bool
	// value is what was read or written; a delete writes valueAbsent.
	value     valueID
	condition kv.Condition
	expected  valueID
	status    kv.Status
}

func (o *operation) String() string {
	action := fmt.Sprintf("read %d", o.value)
	if o.isWrite {
		action = fmt.Sprintf("write %d%s: %v", o.value, [...]string{"", " if absent", " if present", fmt.Sprintf(" if %d", o.expected)}[o.condition], o.status)
	}
	return fmt.Sprintf("%.6f to %.6f %s %s", o.start.elapsed.Seconds(), o.end.elapsed.Seconds(), o.client, action)
}

// register is the model of one key.
//
// A write with an unknown outcome may take effect at any later time. Leaving such writes open makes the search exponential,
// so the model only counts them, and spends one when a later operation cannot be explained otherwise.
type register struct {
	value                               valueID
	unknownPutCount, unknownDeleteCount int
}

func (r register) isConditionMet(o *operation) bool {
	switch o.condition {
	case kv.ConditionAbsent:
		return r.value == valueAbsent
	case kv.ConditionPresent:
		return r.value != valueAbsent
	case kv.ConditionEquals:
		return r.value == o.expected
	default:
		return true
	}
}

func (r register) applyOperation(o *operation) (next register, isLegal bool) {
	switch {
	case !o.isWrite:
		return r, r.value == o.value
	case o.status == kv.StatusUnknown && o.value == valueAbsent:
		r.unknownDeleteCount++
	case o.status == kv.StatusUnknown:
		r.unknownPutCount++
	case o.status == kv.StatusConditionFailed:
		return r, !r.isConditionMet(o)
	case !r.isConditionMet(o):
		return r, false
	default:
		r.value = o.value
	}
	return r, true
}

func (r register) listSuccessors(o *operation) (successors []any) {
	if next, isLegal := r.applyOperation(o); isLegal {
		return []any{next}
	}
	for _, spent := range []register{
		{valueUnread, r.unknownPutCount - 1, r.unknownDeleteCount},
		{valueAbsent, r.unknownPutCount, r.unknownDeleteCount - 1},
	} {
		if next, isLegal := spent.applyOperation(o); isLegal && min(spent.unknownPutCount, spent.unknownDeleteCount) >= 0 {
			successors = append(successors, next)
		}
	}
	return successors
}

var registerModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{register{}} },
	Step: func(state, input, _ any) []any { return state.(register).listSuccessors(input.(*operation)) },
}).ToModel()

// convertOperations drops refused writes and bounds the unknown ones. A put that was read took effect before that read returned.
func convertOperations(operations []*operation) (converted []porcupine.Operation) {
	firstReadEnds := map[valueID]int64{}
	for _, o := range operations {
		if previous, isRead := firstReadEnds[o.value]; !o.isWrite && o.value != valueAbsent && (!isRead || o.end.order < previous) {
			firstReadEnds[o.value] = o.end.order
		}
	}
	for _, o := range operations {
		input, end := *o, o.end.order
		if o.isWrite && o.status == kv.StatusUnknown {
			end = o.start.order
			if readEnd, isRead := firstReadEnds[o.value]; isRead {
				input.status, end = kv.StatusOK, max(readEnd, end)
			}
		} else if o.isWrite && o.status != kv.StatusOK && o.status != kv.StatusConditionFailed {
			continue
		}
		converted = append(converted, porcupine.Operation{Input: &input, Call: o.start.order, Return: end})
	}
	return converted
}

// history holds the finished operations of each key.
type history map[string][]*operation

// checkLinearizability reports the first key whose operations no sequential order explains.
func (h history) checkLinearizability() error {
	for _, key := range slices.Sorted(maps.Keys(h)) {
		converted := convertOperations(h[key])
		if !porcupine.CheckOperations(registerModel, converted) {
			return fmt.Errorf("the history of key %q is not linearizable; value 0 is no value\n%s", key, describeViolation(h[key], converted))
		}
	}
	return nil
}

// describeViolation lists the operations around the end of the longest order that is legal.
func describeViolation(operations []*operation, converted []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(registerModel, converted, 0)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var culprit *operation
	for index, candidate := range converted {
		if o := candidate.Input.(*operation); !slices.Contains(longest, index) && (culprit == nil || o.end.order < culprit.end.order) {
			culprit = o
		}
	}
	const precedingCount = 12
	sorted := slices.SortedFunc(slices.Values(operations), func(a, b *operation) int { return cmp.Compare(a.start.order, b.start.order) })
	culpritIndex := slices.IndexFunc(sorted, func(o *operation) bool { return o.start == culprit.start })
	var text strings.Builder
	for index, o := range sorted {
		isNear := index >= culpritIndex-precedingCount || o.end.order > culprit.start.order
		if isSource := o.isWrite && o.value == culprit.value && o.value != valueAbsent; isSource || isNear && o.start.order < culprit.end.order {
			fmt.Fprintf(&text, "  %v\n", o)
		}
	}
	return fmt.Sprintf("%sfirst unexplained: %v", &text, culprit)
}
