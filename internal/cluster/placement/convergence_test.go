package placement

import (
	"slices"
	"testing"
)

func TestCountsDoNotRefillDissolvingCopyset(t *testing.T) {
	dissolutionCount := 0
	for nodeCount := 12; nodeCount <= 20; nodeCount += 2 {
		c := newTestCluster(t, nodeCount, 2, 1500, 3)
		c.runUntilSettled()
		// The only node of a third zone is in every range, and so in too many copysets.
		c.addNodes(1, 1)
		c.Nodes[nodeCount].Zone = "new"
		for operations := c.runPlan(); len(operations) > 0; operations = c.runPlan() {
			if c.planCount > 1000 {
				t.Fatalf("with %d nodes, placement has not settled after %d plans", nodeCount, c.planCount)
			}
			// A range that has just moved is held, so the next plan cannot empty its copyset.
			for i := range c.Ranges {
				c.Ranges[i].IsHeld = false
			}
			for _, operation := range operations {
				c.Ranges[c.findRange(operation.Range.ID)].IsHeld = operation.Kind == OperationMove
				if operation.Reason != ReasonCopyset {
					continue
				}
				dissolutionCount++
				source := operation.Range.ListNodes()
				if slices.ContainsFunc(operations, func(other Operation) bool { return other.Reason == ReasonCount && slices.Equal(other.Nodes, source) }) {
					t.Fatalf("with %d nodes, one plan empties and refills copyset %v", nodeCount, source)
				}
			}
		}
	}
	if dissolutionCount == 0 {
		t.Error("no copyset was dissolved")
	}
}
