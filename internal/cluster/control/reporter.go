package control

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// maxReportRate bounds the reports per second that the system leader receives from a large cluster.
	maxReportRate = 250
	reportTimeout = 5 * time.Second
	// maxReportCount bounds the ranges of one report.
	maxReportCount = 4096
	// refreshInterval is how often an unchanged range is reported, which also corrects a report that arrived out of order.
	refreshInterval = time.Minute
	// A measurement is reported again when it has changed by more than a fraction and an absolute amount.
	changeFraction   = 0.1
	loadChangeAmount = 5
	sizeChangeAmount = 16 << 10
)

var reportPool bytepool.Sized[RangeReport]

// getReportInterval returns the time between two reports of one node.
func getReportInterval(state *system.State) time.Duration {
	return max(monitorInterval, time.Duration(len(state.Nodes))*time.Second/maxReportRate)
}

// reporter sends this node's changes to the coordinator, and receives the system state.
type reporter struct {
	*service
	// wakeup causes a report without delay.
	wakeup sched.Signal
	// isStateAwaited is set while a command waits for this node to have a new system state.
	isStateAwaited atomic.Bool

	// These belong to runLoop.
	acknowledged    map[keyspace.RangeID]*acknowledgedReport
	coordinatorTerm keyspace.Term

	mutex      sync.Mutex
	notifiedAt time.Time
}

type acknowledgedReport struct {
	RangeReport
	sentAt, seenAt time.Time
}

func newReporter(s *service) *reporter {
	return &reporter{service: s, wakeup: s.Scheduler.NewSignal(), acknowledged: map[keyspace.RangeID]*acknowledgedReport{}}
}

// notifyMeasured causes a report if one is due. Reporting right after a measurement keeps the coordinator's view fresh.
func (r *reporter) notifyMeasured() {
	now, interval := r.Scheduler.Now(), getReportInterval(r.Host.GetSystemState())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.notifiedAt).Abs() > interval-monitorInterval/2 {
		r.notifiedAt = now
		r.wakeup.Notify()
	}
}

func (r *reporter) runLoop() {
	wasFailing := false
	for {
		r.wakeup.Wait(time.Time{})
		hasMore, err := r.exchangeReport()
		if err != nil && !wasFailing {
			r.Logger.Warn("cannot reach the system range; placement is paused", "error", err)
		} else if err == nil && wasFailing {
			r.Logger.Info("reached the system range again")
		}
		if wasFailing = err != nil; hasMore {
			r.wakeup.Notify()
		}
	}
}

// exchangeReport sends one report, and reports whether there is more to send.
func (r *reporter) exchangeReport() (bool, error) {
	now := r.Scheduler.Now()
	var changes []RangeReport
	var load nodeapi.NodeLoad
	r.monitor.visitMeasurements(func(reports []RangeReport, measuredLoad nodeapi.NodeLoad) {
		changes, load = r.listChanges(reports, now), measuredLoad
	})
	defer reportPool.ClearAndRecycle(changes)
	response, err := router.CallRange(r.Router, sendReport, keyspace.SystemKey, reportRequest{
		NodeID: r.NodeID, Address: r.Address, Zone: r.Zone, Load: load, Ranges: changes,
		ClusterVersion: r.ActiveVersion.GetVersion(), NewestClusterVersion: version.Cluster,
		SystemVersion: r.Host.GetSystemState().Version, IsStateAwaited: r.isStateAwaited.Swap(false),
		ProcessID: r.routes.streamID, HasNodeBlockingReason: r.readiness.CheckNode() != nil,
	}, now.Add(reportTimeout))
	r.readiness.recordReport(r.NodeID, &load, &response, err)
	if err != nil {
		return false, err
	}
	if response.State != nil {
		r.Host.SetSystemState(response.State)
	}
	r.routes.startCopy(response.RouteSource)
	isNewCoordinator := response.Term != r.coordinatorTerm
	r.coordinatorTerm = response.Term
	if isNewCoordinator {
		clear(r.acknowledged)
	}
	for _, report := range changes {
		id := report.Route.Descriptor.ID
		if r.acknowledged[id] == nil {
			r.acknowledged[id] = new(acknowledgedReport)
		}
		*r.acknowledged[id] = acknowledgedReport{RangeReport: report, sentAt: now}
	}
	return isNewCoordinator || len(changes) == maxReportCount, nil
}

// listChanges returns the reports that the coordinator lacks, and forgets the ranges that this node no longer reports.
func (r *reporter) listChanges(reports []RangeReport, now time.Time) []RangeReport {
	var changes []RangeReport
	for i := range reports {
		previous := r.acknowledged[reports[i].Route.Descriptor.ID]
		if previous != nil {
			previous.seenAt = now
		}
		if len(changes) < maxReportCount && (previous == nil || now.Sub(previous.sentAt) >= refreshInterval || hasChanged(&previous.RangeReport, &reports[i])) {
			changes = reportPool.Append(changes, reports[i])
		}
	}
	for id, previous := range r.acknowledged {
		if !previous.seenAt.Equal(now) {
			delete(r.acknowledged, id)
		}
	}
	return changes
}

func hasChanged(previous, current *RangeReport) bool {
	before, after := &previous.Route.Descriptor, &current.Route.Descriptor
	if before.Epoch != after.Epoch || before.ConfigVersion != after.ConfigVersion || before.IsManualBoundary != after.IsManualBoundary ||
		previous.Route.Term != current.Route.Term || previous.Route.Leader != current.Route.Leader {
		return true
	}
	old, stats := &previous.Stats, &current.Stats
	return old.HasLoad != stats.HasLoad || old.IsMerging != stats.IsMerging || !slices.Equal(old.LaggingNodes, stats.LaggingNodes) ||
		!slices.Equal(old.ColdNodes, stats.ColdNodes) || old.LeaderZone != stats.LeaderZone ||
		isSignificant(old.Load, stats.Load, loadChangeAmount) ||
		isSignificant(float64(old.HotBytes), float64(stats.HotBytes), sizeChangeAmount) ||
		stats.PendingBytes+sizeChangeAmount < old.PendingBytes/2 ||
		isSignificant(float64(old.ColdBytes), float64(stats.ColdBytes), sizeChangeAmount)
}

// isSignificant also accepts a fall to almost nothing, so that an idle range is known to be idle whatever the thresholds are.
func isSignificant(previous, current, amount float64) bool {
	return math.Abs(current-previous) > max(amount, changeFraction*previous) || previous >= 1 && current < 1
}
