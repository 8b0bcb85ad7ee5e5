package history

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAtomicReadNeedsOneInstant(t *testing.T) {
	newOperation := func(start, end int64, value ValueID, isWrite bool) *Operation {
		return &Operation{Start: Instant{Order: start}, End: Instant{Order: end}, Value: value, IsWrite: isWrite}
	}
	for _, test := range []struct {
		first, second ValueID
		secondStart   int64
		isLegal       bool
	}{{0, 0, 30, true}, {1, 0, 30, true}, {1, 2, 30, true}, {0, 2, 30, false}, {0, 2, 15, true}} {
		h := History{"first": {newOperation(10, 20, 1, true)}, "second": {newOperation(test.secondStart, 40, 2, true)}}
		h.AddAtomicRead(map[string]Operation{"first": *newOperation(1, 50, test.first, false), "second": *newOperation(1, 50, test.second, false)})
		if err := h.CheckLinearizability(); (err == nil) != test.isLegal {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}

func TestEarliestEndEqualsThatOfLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	delayedCount := 0
	for range 5000 {
		operations := drawHistory(random)
		if !isLinearizable(convertOperations(operations)) {
			continue
		}
		read := Operation{End: Instant{Order: 12}, Value: operations[random.IntN(len(operations))].Value}
		shortened := read
		shortened.End.Order = 0
		for shortened.End.Order < read.End.Order && !isLinearizable(convertOperations(append(slices.Clip(operations), &shortened))) {
			shortened.End.Order++
		}
		if actual := findEarliestEnd(operations, read, 0); actual != shortened.End.Order {
			t.Fatalf("the earliest end of %v is %d, expected %d for %v", &read, actual, shortened.End.Order, operations)
		}
		delayedCount += int(min(shortened.End.Order, 1))
	}
	if delayedCount < 500 {
		t.Errorf("%d reads were delayed, expected at least 500", delayedCount)
	}
}
