package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// checkWithOpenWrites is the reference: each unknown write stays open for ever, and takes effect if its condition is met.
func checkWithOpenWrites(operations []*Operation) bool {
	var converted []porcupine.Operation
	for _, o := range operations {
		end := o.End.Order
		if o.Status == kv.StatusUnknown {
			end = math.MaxInt64
		}
		converted = append(converted, porcupine.Operation{Input: o, Call: o.Start.Order, Return: end})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return ValueAbsent },
		Step: func(state, input, _ any) (bool, any) {
			o := input.(*Operation)
			isMet := register{value: state.(ValueID)}.isConditionMet(o)
			switch {
			case !o.IsWrite:
				return state == o.Value, state
			case isMet:
				return o.Status != kv.StatusConditionFailed, o.Value
			}
			return o.Status != kv.StatusOK, state
		},
	}, converted)
}

// drawUnknownWrites returns overlapping operations. As in the workloads, Expected is a value that an earlier read returned.
func drawUnknownWrites(random *rand.Rand) (operations []*Operation) {
	writtenValues, readValues := []ValueID{ValueAbsent}, []ValueID{}
	for index := range int64(8) {
		o := &Operation{Start: Instant{Order: 2 * index}, End: Instant{Order: 2*(index+random.Int64N(2)) + 1}}
		operations = append(operations, o)
		if o.IsWrite = random.IntN(4) > 0; !o.IsWrite {
			if o.Value = writtenValues[random.IntN(len(writtenValues))]; o.Value != ValueAbsent {
				readValues = append(readValues, o.Value)
			}
			continue
		}
		o.Status = []kv.Status{kv.StatusOK, kv.StatusUnknown, kv.StatusUnknown, kv.StatusConditionFailed}[random.IntN(4)]
		o.Condition = []kv.Condition{kv.ConditionAbsent, kv.ConditionPresent}[random.IntN(2)]
		if len(readValues) > 0 && random.IntN(2) == 0 {
			o.Condition, o.Expected = kv.ConditionEquals, readValues[random.IntN(len(readValues))]
		} else if o.Status != kv.StatusConditionFailed && random.IntN(3) == 0 {
			o.Condition = kv.ConditionNone
		}
		if random.IntN(3) > 0 {
			o.Value = ValueID(index + 1)
			writtenValues = append(writtenValues, o.Value)
		}
	}
	return operations
}

func TestUnknownWritesGetTheVerdictOfOpenWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 20000 {
		operations := drawUnknownWrites(random)
		expected := checkWithOpenWrites(operations)
		verdictCounts[expected]++
		if isLegal := porcupine.CheckOperations(registerModel, convertOperations(operations)); isLegal != expected {
			t.Fatalf("the verdict is %v, expected %v for %v", isLegal, expected, operations)
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 2000 {
		t.Errorf("histories by verdict: %v, expected at least 2000 of each", verdictCounts)
	}
}
