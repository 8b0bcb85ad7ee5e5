package retention

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

const (
	// maxTimelineLag is how far the timeline may be behind the date before the difference becomes a gap.
	maxTimelineLag = time.Second
	// Until the first record, the recorder polls at this fraction of its uptime, since a new cluster's first upload needs that record.
	firstRecordPollDivisor = 50
)

// timeRecorder advances system.Retention.Timeline by the node's monotonic clock while the node leads the system range.
// It also measures as a follower, so that a change of the leader loses no time.
type timeRecorder struct {
	*nodeapi.Services
	clock *quorumclock.Clock
	// The timeline has had recordedTime since observedAt at the latest.
	recordedTime int64
	observedAt   time.Time
	isOwnRecord  bool
}

func getMaxRecordInterval(current system.Retention) time.Duration {
	if len(current.Rules) == 0 {
		return maxCheckInterval
	}
	return maxTimelineLag
}

// getExpiryInterval keeps the timeline from delaying the expiry of snapshots and of the changes of feeds.
func getExpiryInterval(state *system.State, now time.Time) time.Duration {
	for _, snapshot := range state.Snapshots.Published {
		delay := state.Retention.GetDelay(expiry.Duration(snapshot.GetLifetime()), now)
		if now.Add(-delay).UnixNano() > snapshot.ExpireTime && !state.HasSnapshotExpired(snapshot, now.UnixNano()) {
			return maxTimelineLag
		}
	}
	return max(state.Settings.GetFeedRetention()/expiry.CheckCount, maxTimelineLag)
}

func (r *timeRecorder) runChecks() {
	for interval, startTime := maxCheckInterval, r.Scheduler.Now(); ; {
		if r.recordedTime == 0 {
			interval = time.Millisecond + r.Scheduler.Now().Sub(startTime).Abs()/firstRecordPollDivisor
		}
		r.Scheduler.Sleep(min(interval, time.Second))
		replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
		if !isFound || replica.State.System == nil {
			continue
		}
		current, now := replica.State.System.Retention, r.Scheduler.Now()
		if interval = getMaxRecordInterval(current); len(current.Rules) > 0 {
			interval = min(getCheckInterval(replica.State.System), interval)
		}
		interval = min(interval, getExpiryInterval(replica.State.System, now))
		if current.Timeline.Time != r.recordedTime {
			r.recordedTime, r.observedAt, r.isOwnRecord = current.Timeline.Time, now, false
		}
		if replica.IsLeader && (!r.isOwnRecord || now.Sub(r.observedAt).Abs() >= interval) {
			r.recordTime(&replica.State.Descriptor, now)
		}
	}
}

// recordTime leaves a failure to the next check.
func (r *timeRecorder) recordTime(descriptor *keyspace.Descriptor, now time.Time) {
	date, isFound := r.clock.ReadClocks([]*keyspace.Descriptor{descriptor}).FindAgreement(descriptor)
	if !isFound && r.recordedTime == 0 {
		return
	}
	measuredTime := r.recordedTime + int64(now.Sub(r.observedAt))
	record := &system.RecordTime{PreviousTime: r.recordedTime, MeasuredTime: measuredTime, Time: measuredTime}
	switch {
	case !isFound:
	case r.recordedTime == 0:
		record.MeasuredTime, record.Time, now = date.Earliest, date.Earliest, r.Scheduler.Now()
	case time.Duration(date.Earliest-measuredTime) > maxTimelineLag:
		record.Time, now = date.Earliest, r.Scheduler.Now()
	default:
		record.Time = min(measuredTime, date.Latest)
	}
	if _, err := r.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &system.Command{RecordTime: record}}); err == nil {
		r.recordedTime, r.observedAt, r.isOwnRecord = record.Time, now, true
	}
}
