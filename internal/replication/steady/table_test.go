package steady

import (
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestLogClosesOnceWritesStopAlthoughGetsContinue(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		for range 2 * scanTickCount {
			g.requireValue(g.nodes[0], "first", "value")
			g.runTicks(1)
		}
		for _, n := range g.nodes {
			if n.table.Counts.Closes[CauseIdle] != 1 || n.table.NeedsTicks() {
				t.Errorf("node %d has the close counts %v or needs ticks, expected one idle log", n.id, n.table.Counts.Closes)
			}
		}
	})
}

func TestSlowWritesAreAppliedAfterAFewScans(t *testing.T) {
	runGroup(t, listVoters(3), func(g *testGroup) {
		expected, _ := g.nodes[0].getLog().GetStatus()
		for range maxScanCount * scanTickCount {
			g.nodes[0].submitPut("key", "value")
			g.deliverAll()
			g.runTicks(1)
		}
		for _, n := range g.nodes {
			if applied := n.replica.GetApplied().Index; applied < expected.LastIndex || !n.getLog().IsOpen() {
				t.Errorf("node %d has applied index %d, expected at least %d in an open log", n.id, applied, expected.LastIndex)
			}
		}
	})
}

func TestLogThatClosesAfterEachEntryIsRarelyOpened(t *testing.T) {
	const putCount = 500
	runGroup(t, listVoters(3), func(g *testGroup) {
		leader := g.nodes[0]
		leader.table.MinEntryCount = 4
		for range putCount {
			leader.submitPut("key", "value")
			g.deliverAll()
			leader.EndSteadyState()
		}
		if count := leader.table.Counts.Closes[CauseTask]; count > putCount/20 {
			t.Errorf("the log was closed %d times in %d puts, expected at most a twentieth", count, putCount)
		}
		for range maxBackoffCount {
			leader.submitPut("key", "value")
			g.deliverAll()
		}
		g.openLogs()
	})
}

func TestIndexFindsEveryLogAmongCollidingRangeIDs(t *testing.T) {
	random, index := rand.New(rand.NewPCG(1, 0)), newLogIndex(3)
	expected := map[keyspace.RangeID]*Log{}
	for range 20_000 {
		rangeID := keyspace.RangeID(random.IntN(8))<<32 + keyspace.RangeID(random.IntN(16)*3<<8+1)
		l := index.findLog(rangeID)
		if l != expected[rangeID] {
			t.Fatalf("range %d has the log %p, expected %p", rangeID, l, expected[rangeID])
		}
		if l == nil {
			expected[rangeID] = &Log{rangeID: rangeID}
			index.addLog(expected[rangeID])
		} else if random.IntN(4) == 0 {
			index.removeLog(l)
			delete(expected, rangeID)
		}
	}
}
