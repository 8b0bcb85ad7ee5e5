package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// modelWrite is a write in a history that records when everything happened.
type modelWrite struct {
	ticket             writeTicket
	startTime, endTime int
	outcome            writeOutcome
}

// isOverwritten is the definition that the ledger approximates: some write that started after w had been acknowledged
// was itself acknowledged before the read started.
func isOverwritten(writes []modelWrite, w modelWrite, readStartTime int) bool {
	return w.outcome == outcomeAcknowledged && slices.ContainsFunc(writes, func(later modelWrite) bool {
		return later.outcome == outcomeAcknowledged && w.endTime < later.startTime && later.endTime < readStartTime
	})
}

// The ledger must accept every version that a linearizable register may return. When writes do not overlap, it must
// also reject every other version.
func TestLedgerAgreesWithFullHistory(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		maxInFlight := 1 + random.IntN(4)
		l := newLedger(1)
		writes := []modelWrite{{startTime: -1}}
		var inFlight []version
		for now := 1; now < 60; now++ {
			if len(inFlight) == 0 || len(inFlight) < maxInFlight && random.IntN(2) == 0 {
				ticket := l.beginWrite(0)
				writes, inFlight = append(writes, modelWrite{ticket: ticket, startTime: now, endTime: math.MaxInt}), append(inFlight, ticket.version)
			} else {
				index := random.IntN(len(inFlight))
				write := &writes[inFlight[index]]
				write.endTime, write.outcome = now, writeOutcome(max(0, random.IntN(6)-3))
				l.finishWrite(write.ticket, write.outcome)
				inFlight = slices.Delete(inFlight, index, index+1)
			}

			floor := l.getFloor(0)
			for index, write := range writes {
				isLegal := write.outcome != outcomeRefused && !isOverwritten(writes, write, now+1)
				err := l.checkVersion(0, floor, version(index))
				if isLegal && err != nil || !isLegal && err == nil && maxInFlight == 1 {
					t.Fatalf("seed %d, time %d, version %d: isLegal is %t, checkVersion returned %v", seed, now, index, isLegal, err)
				}
				if isVisible := l.isAnyVisible(0, floor, func(v version) bool { return v == version(index) }); isVisible != (err == nil) {
					t.Fatalf("seed %d, time %d, version %d: isAnyVisible is %t, checkVersion returned %v", seed, now, index, isVisible, err)
				}
			}
			if l.checkVersion(0, floor, version(len(writes))) == nil {
				t.Fatalf("seed %d, time %d: accepted version %d, which was never sent", seed, now, len(writes))
			}
		}
	}
}

func TestLedgerAdvancesWhileWritesAlwaysOverlap(t *testing.T) {
	l := newLedger(1)
	older := l.beginWrite(0)
	for range 10 {
		newer := l.beginWrite(0)
		l.finishWrite(older, outcomeAcknowledged)
		older = newer
	}
	if floor := l.getFloor(0); floor != 9 {
		t.Fatalf("floor is %d, expected 9: version 10 is acknowledged and overlapped only versions 9 and 11", floor)
	}
}
