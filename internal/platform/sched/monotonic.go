package sched

import (
	"time"
	"unsafe"
)

// timeFields is the layout of time.Time, which has no API that sets the wall and monotonic readings separately.
// TestWallClockErrorLeavesDurationsIntact fails if the layout changes.
type timeFields struct {
	flagAndWall uint64
	monotonic   int64
	location    *time.Location
}

// addMonotonicReading returns wall, which must lie in the years 1885 to 2157, with a constant monotonic reading.
func addMonotonicReading(wall time.Time) time.Time {
	const hasMonotonicFlag, nanosecondBits = 1 << 63, 30
	seconds := wall.Unix() - time.Date(1885, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()
	fields := timeFields{hasMonotonicFlag | uint64(seconds)<<nanosecondBits | uint64(wall.Nanosecond()), int64(time.Hour), nil}
	return *(*time.Time)(unsafe.Pointer(&fields))
}
