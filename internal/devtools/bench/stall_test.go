package bench

import (
	"testing"
	"time"
)

func TestStallIsSeenAlthoughNewPutsOvertakeTheRetry(t *testing.T) {
	var tracker stallTracker
	tracker.finishPut(5000, 5005, true) // A longer gap in which nothing waited precedes the outage.
	tracker.finishPut(5595, 5600, true)
	tracker.finishPut(5615, 5620, true)
	if stall := tracker.finishPut(5100, 5650, true); stall != time.Duration(500) {
		t.Errorf("the stall is %d, expected the 500 from the put's start to the first acknowledgement", stall)
	}
}
