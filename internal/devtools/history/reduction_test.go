package history

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestManyConcurrentPutsAreCheckedQuickly(t *testing.T) {
	const putCount = 60
	var operations []*Operation
	for index := range int64(putCount) {
		operations = append(operations, &Operation{Start: Instant{Order: index}, End: Instant{Order: 2*putCount - index}, IsWrite: true, Value: ValueID(index + 1)})
	}
	operations = append(operations, &Operation{Start: Instant{Order: 3 * putCount}, End: Instant{Order: 3*putCount + 1}, Value: 1})
	if err := (History{"key": operations}).CheckLinearizability(); err != nil {
		t.Error(err)
	}
}

func drawHistory(random *rand.Rand) (operations []*Operation) {
	const operationCount = 6
	orders := random.Perm(2 * operationCount)
	for index := range operationCount {
		start, end := int64(orders[2*index]), int64(orders[2*index+1])
		o := &Operation{Start: Instant{Order: min(start, end)}, End: Instant{Order: max(start, end)}, IsWrite: true, Value: ValueID(index + 1)}
		switch random.IntN(8) {
		case 0, 1:
			o.IsWrite, o.Value = false, ValueID(random.IntN(operationCount+1))
		case 2:
			o.Value = ValueAbsent
		case 3:
			o.Status = kv.StatusUnknown
		case 4:
			o.Condition, o.Expected = kv.Condition(1+random.IntN(3)), ValueID(random.IntN(operationCount+1))
			o.Status = []kv.Status{kv.StatusOK, kv.StatusConditionFailed}[random.IntN(2)]
		}
		operations = append(operations, o)
	}
	return operations
}

func TestOmittingOverwrittenPutsHidesNoViolation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	reducedCounts := map[bool]int{}
	for range 20000 {
		operations := drawHistory(random)
		converted := convertOperations(operations)
		expected := porcupine.CheckOperations(registerModel, converted)
		if reduced := dropOverwrittenPuts(converted); len(reduced) < len(converted) {
			reducedCounts[expected]++
			if !expected && porcupine.CheckOperations(registerModel, reduced) {
				t.Fatalf("the reduced history is linearizable, but the whole one is not: %v", operations)
			}
		}
	}
	if min(reducedCounts[true], reducedCounts[false]) < 1000 {
		t.Errorf("reduced histories by verdict: %v, expected at least 1000 of each", reducedCounts)
	}
}
