package retention

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

// floorRetryInterval keeps most uploads from waiting for a system range without a quorum.
const floorRetryInterval = 5 * time.Second

// WriteTimeFloor keeps a date that is behind the timeline from making keys older. It is thread-safe.
type WriteTimeFloor struct {
	services    *nodeapi.Services
	readTimeout time.Duration
	lastRead    atomic.Pointer[timelineRead]
}

type timelineRead struct {
	timelineTime int64
	endTime      time.Time
	hasFailed    bool
}

// NewWriteTimeFloor returns a floor that has not read the timeline yet.
func NewWriteTimeFloor(services *nodeapi.Services, readTimeout time.Duration) *WriteTimeFloor {
	return &WriteTimeFloor{services: services, readTimeout: readTimeout}
}

// ReadFloor returns the earliest write time, in Unix nanoseconds, that the ranges may give their keys. Unless isKnown is
// set, they must give none. It asks the system range at the first call, and while a range's date is behind the last answer.
func (f *WriteTimeFloor) ReadFloor(readings quorumclock.Readings, descriptors []*keyspace.Descriptor) (floor int64, isKnown bool) {
	s := f.services
	if len(descriptors) == 0 {
		return 0, true
	}
	earliestDate := int64(math.MaxInt64)
	for _, descriptor := range descriptors {
		if date, isFound := readings.FindAgreement(descriptor); isFound {
			earliestDate = min(earliestDate, date.Latest)
		}
	}
	if last := f.lastRead.Load(); last != nil {
		age := s.Scheduler.Now().Sub(last.endTime).Abs()
		if floor = last.timelineTime + int64(age); last.hasFailed && age < floorRetryInterval {
			return 0, false
		} else if !last.hasFailed && earliestDate >= floor-int64(maxTimelineLag) {
			return floor, true
		}
	}
	current, err := GetRules(s.Router, s.Scheduler.Now().Add(f.readTimeout))
	f.lastRead.Store(&timelineRead{current.Timeline.Time, s.Scheduler.Now(), err != nil})
	if floor = current.Timeline.Time; earliestDate < floor-int64(maxTimelineLag) {
		// The keys may have been written after the timeline's last record.
		floor += int64(getMaxRecordInterval(current))
	}
	return floor, err == nil
}
