package changefeed

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/tiering/deletion"
)

const (
	sweepCheckInterval = 2 * time.Second
	// Sweeps are a sweepsPerRetention-th of feed_retention apart, or maxSweepInterval if that is less.
	sweepsPerRetention, maxSweepInterval = 8, 15 * time.Minute
	// listTimeout bounds the listing that `feed list` waits for. Beyond it, the last sweep's size is shown.
	listTimeout = time.Second
)

// sweeper deletes objects of changes by their age alone. No reference protects one, so neither consumers nor recovery
// points can keep erased values, and a deletion that is too early causes a gap but never a wrong answer.
type sweeper struct {
	*nodeapi.Services
	options Options
	// retainedBytes is -1 until this leader has listed the objects.
	retainedBytes atomic.Int64
}

func newSweeper(services *nodeapi.Services, options Options) *sweeper {
	s := &sweeper{Services: services, options: options}
	s.retainedBytes.Store(-1)
	promauto.With(s.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_feed_retained_bytes", Help: "Bytes of the changes of all feeds in the bucket. It is 0 except on the system leader.",
	}, func() float64 { return float64(max(s.retainedBytes.Load(), 0)) })
	return s
}

func (s *sweeper) runSweeps() {
	for sweepTime := (time.Time{}); ; sched.SleepUntilTick(s.Scheduler, sweepCheckInterval) {
		state, now := s.Host.GetSystemState(), s.Scheduler.Now()
		replica, _ := s.Host.GetReplica(keyspace.SystemRangeID)
		if !replica.IsLeader {
			sweepTime = time.Time{}
			s.retainedBytes.Store(-1)
		} else if now.Sub(sweepTime).Abs() >= min(state.Settings.GetFeedRetention()/sweepsPerRetention, maxSweepInterval) {
			sweepTime = now
			if err := s.deleteExpiredObjects(replica.State.System, &replica.State.Descriptor); objstore.IsPartialDelete(err) {
				s.Logger.Warn("the bucket refuses to delete expired changes of feeds, which may hold erased values", "error", err)
			} else if err != nil {
				s.Logger.Info("cannot delete the expired changes of feeds", "error", err)
			}
		}
	}
}

func (s *sweeper) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

// listObjects returns the expired objects, and the size of the others.
func (s *sweeper) listObjects(
	state *system.State, isExpired func(name string, uploadTime time.Time) bool, getDeadline func() time.Time,
) (expired []string, keptBytes int64, _ error) {
	for _, clusterID := range state.ListObjectClusters() {
		err := s.Objects.VisitObjects(objstore.PriorityCollection, changeindex.GetObjectPrefix(clusterID), getDeadline, func(object objstore.ObjectInfo) {
			if uploadTime, isValid := changeindex.ParseUploadTime(clusterID, object.Name); isValid && isExpired(object.Name, uploadTime) {
				expired = append(expired, object.Name)
			} else {
				keptBytes += object.Size
			}
		})
		if err != nil {
			return nil, 0, err
		}
	}
	return expired, keptBytes, nil
}

// measureBytes returns feedapi.Catalog.RetainedBytes.
func (s *sweeper) measureBytes(state *system.State) int64 {
	if !mayHaveChanges(state) {
		return 0
	}
	deadline := s.Scheduler.Now().Add(listTimeout)
	if _, byteCount, err := s.listObjects(state, func(string, time.Time) bool { return false }, func() time.Time { return deadline }); err == nil {
		s.retainedBytes.Store(byteCount)
	}
	return s.retainedBytes.Load()
}

// deleteExpiredObjects deletes nothing unless a majority of the clocks of the system range's members agree.
func (s *sweeper) deleteExpiredObjects(state *system.State, members *keyspace.Descriptor) error {
	now, isAgreed := s.options.Clock.ReadClocks([]*keyspace.Descriptor{members}).FindAgreement(members)
	cutoff, rules := state.FindFeedCutoff(now.Earliest), deletion.GetRules(state)
	isExpired := func(name string, uploadTime time.Time) bool {
		return isAgreed && uploadTime.UnixNano() < cutoff && rules.Authorize([]string{name}) == nil
	}
	expired, keptBytes, err := s.listObjects(state, isExpired, s.getDeadline)
	if err != nil {
		return err
	}
	var partialErr error
	for names := range slices.Chunk(expired, objstore.MaxDeleteCount) {
		if err := s.options.RenewOwnership(s.getDeadline()); err != nil {
			return err
		}
		// The retention may have grown during the listing.
		if replica, _ := s.Host.GetReplica(keyspace.SystemRangeID); !replica.IsLeader || hasLongerRetention(replica.State.System, state) {
			return nil
		}
		if err := s.Objects.Delete(objstore.PriorityCollection, names, s.getDeadline()); objstore.IsPartialDelete(err) {
			partialErr = cmp.Or(partialErr, err)
		} else if err != nil {
			return err
		}
	}
	s.retainedBytes.Store(keptBytes)
	return partialErr
}

func hasLongerRetention(current, earlier *system.State) bool {
	return current.Settings.GetFeedRetention() > earlier.Settings.GetFeedRetention()
}
