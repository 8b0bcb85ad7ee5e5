package router

import (
	"testing"
	"time"
)

func TestPacerWaitsLongerOnlyForWrites(t *testing.T) {
	startTime := time.Unix(1, 0)
	for name, test := range map[string]struct {
		count, outstandingCount, writeCount int
		expectedDelay                       time.Duration
	}{
		"few requests":            {1, 15, 15, 0},
		"full batch":              {10, 80, 80, 0},
		"outstanding reads":       {1, 80, 0, maxBatchDelay},
		"few writes among reads":  {1, 80, 15, maxBatchDelay},
		"many outstanding writes": {9, 80, 80, maxWriteBatchDelay},
	} {
		var p pacer
		if delay := p.getSendTime(test.count, test.outstandingCount, test.writeCount, startTime).Sub(startTime); delay != test.expectedDelay {
			t.Errorf("%s: the delay is %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}
