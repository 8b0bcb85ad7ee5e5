package control

import (
	"slices"
	"time"
)

// inflowEstimator measures the recent growth of the backlog since the last upload.
// A mean that spans uploads is near zero when an outage begins.
type inflowEstimator struct {
	uploadCount uint64
	samples     []backlogSample
}

type backlogSample struct {
	time  time.Time
	bytes int64
}

func (e *inflowEstimator) addSample(now time.Time, bytes int64, uploadCount uint64) {
	if uploadCount != e.uploadCount {
		e.uploadCount, e.samples = uploadCount, e.samples[:0]
	}
	// The backlog falls a moment after an upload is applied.
	isObsolete := func(s backlogSample) bool { return s.bytes > bytes || now.Sub(s.time).Abs() > backlogTimeConstant }
	e.samples = append(slices.DeleteFunc(e.samples, isObsolete), backlogSample{now, bytes})
}

func (e *inflowEstimator) getRate() float64 {
	if len(e.samples) == 0 {
		return 0
	}
	first, last := e.samples[0], e.samples[len(e.samples)-1]
	return float64(last.bytes-first.bytes) / max(last.time.Sub(first.time), monitorInterval).Seconds()
}
