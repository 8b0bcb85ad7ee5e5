package changefeed

import (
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
			if err := s.deleteExpiredObjects(replica.State.System, &replica.State.Descriptor); err != nil {
				s.Logger.Info("cannot delete the expired changes of feeds", "error", err)
			}
		}
	}
}

func (s *sweeper) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

// listObjects returns the objects that were uploaded before cutoff, and the size of the others.
func (s *sweeper) listObjects(state *system.State, cutoff time.Time, getDeadline func() time.Time) (expired []string, keptBytes int64, _ error) {
	for _, clusterID := range state.ListObjectClusters() {
		err := s.Objects.VisitObjects(objstore.PriorityCollection, changeindex.GetObjectPrefix(clusterID), getDeadline, func(object objstore.ObjectInfo) {
			if uploadTime, isValid := changeindex.ParseUploadTime(clusterID, object.Name); isValid && uploadTime.Before(cutoff) {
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
	if _, byteCount, err := s.listObjects(state, time.Time{}, func() time.Time { return deadline }); err == nil {
		s.retainedBytes.Store(byteCount)
	}
	return s.retainedBytes.Load()
}

// deleteExpiredObjects deletes nothing unless a majority of the clocks of the system range's members agree.
func (s *sweeper) deleteExpiredObjects(state *system.State, members *keyspace.Descriptor) error {
	var cutoff time.Time
	if now, isAgreed := s.options.Clock.ReadClocks([]*keyspace.Descriptor{members}).FindAgreement(members); isAgreed && !state.Settings.GCPaused {
		cutoff = time.Unix(0, now.Earliest).Add(-state.Settings.GetFeedRetention())
	}
	expired, keptBytes, err := s.listObjects(state, cutoff, s.getDeadline)
	if err != nil {
		return err
	}
	for names := range slices.Chunk(expired, objstore.MaxDeleteCount) {
		if err := s.options.RenewOwnership(s.getDeadline()); err != nil {
			return err
		}
		// The settings may have changed during the listing.
		if current := s.Host.GetSystemState().Settings; current.GCPaused || current.GetFeedRetention() > state.Settings.GetFeedRetention() {
			return nil
		}
		if err := s.Objects.Delete(objstore.PriorityCollection, names, s.getDeadline()); err != nil {
			return err
		}
	}
	s.retainedBytes.Store(keptBytes)
	return nil
}
