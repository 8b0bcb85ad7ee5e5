package batching

import (
	"testing"
	"time"
)

func TestRoundsArePacedOnlyWithManyUpdatesAndLittleSpareCPU(t *testing.T) {
	for _, test := range []struct {
		name                 string
		updateRate, cpuShare float64
		expected             time.Duration
	}{
		{"a lone caller beside a background job", 5000, 1, 0},
		{"a node with idle cores", 200_000, 0.7, 0},
		{"a saturated node", 100_000, 0.9, time.Millisecond},
	} {
		if actual := ComputeRoundPeriod(test.updateRate, test.cpuShare); actual != test.expected {
			t.Errorf("%s has a period of %v, expected %v", test.name, actual, test.expected)
		}
	}
}
