package router

import (
	"testing"
	"time"
)

func TestBucketWindowShrinksWhenHalfOfItsReadsAreDelayed(t *testing.T) {
	var window BucketWindow
	finishRead := func(latency time.Duration) { window.FinishRead(1, time.Now(), latency, true) }
	window.TryStartRead(0, 0)
	for range maxBucketWindow {
		finishRead(100 * time.Millisecond)
	}
	if !window.TryStartRead(maxBucketWindow-1, 0) {
		t.Fatalf("the window of a prompt bucket is below %d", maxBucketWindow)
	}
	for range 100 {
		finishRead(100 * time.Millisecond)
		finishRead(3 * time.Second)
	}
	if window.TryStartRead(2*minBucketWindow, 0) {
		t.Errorf("the window is above %d after 100 delayed reads", 2*minBucketWindow)
	}
}
