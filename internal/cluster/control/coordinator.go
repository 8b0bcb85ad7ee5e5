package control

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	// missedReportCount is the number of report intervals without a report after which a node is down.
	missedReportCount = 6
	// A plan costs time in proportion to the range count, so the pause between plans grows with it.
	minPlanPause      = 10 * time.Millisecond
	planPausePerRange = 5 * time.Microsecond
	// planPauseFactor times the duration of a plan also follows it, so that planning leaves most of a core to the node's ranges.
	planPauseFactor = 12
	// From a queue delay of busyDelay on, that pause is busyPauseFactor times as long. Reports come only twice a second anyway.
	busyDelay, busyPauseFactor = 10 * time.Millisecond, 3
	// maxPlanDurationPerRange bounds what a pause of the process or a step of its clock adds to that duration.
	maxPlanDurationPerRange = 20 * time.Microsecond
	// idlePauseFactor lengthens the pause when nothing has happened.
	idlePauseFactor = 15
	// changeHoldTime lets a series of splits, or someone else's move, finish before balancing touches the range.
	changeHoldTime = 2 * time.Second
	// maxStateRate bounds the responses per second that carry the system state, which changes with every join. Other nodes get it with their routes.
	maxStateRate      = 32
	maxBalancingPause = time.Minute
	// nearlyFullShare of a node's backlog limit is above the backlog at which uploads begin early.
	nearlyFullShare = 2.0 / 3
)

// coordinator is the placement state of one term of the system range.
type coordinator struct {
	*service
	term          keyspace.Term
	wakeup        sched.Signal
	transferSlots *sched.Semaphore
	isRemoving    atomic.Bool

	mutex sync.Mutex
	// startedAt is when the coordinator began to listen for reports; no node can have been seen down for longer.
	startedAt            time.Time
	nodes                map[keyspace.NodeID]*nodeRecord
	ranges               map[keyspace.RangeID]*rangeRecord
	runningCount         int
	balancingPausedUntil time.Time
	// routeSources is the tree of the nodes that were up at routeSourcesAt.
	routeSources       map[keyspace.NodeID]keyspace.NodeID
	routeSourcesAt     time.Time
	stateWindowStart   time.Time
	stateResponseCount int
	lastReport         reportNumber
	// redundancy is nil until every node that is up has reported.
	redundancy *redundancy
	// routeBuffer and reportedRouteBuffer are scratch space.
	routeBuffer         []*kv.Route
	reportedRouteBuffer []kv.Route
}

type nodeRecord struct {
	load       nodeapi.NodeLoad
	reportedAt time.Time
	// returnedAt is when the node last reported after being down.
	returnedAt time.Time
	// noticedAt is when the coordinator first knew of the node.
	noticedAt      time.Time
	diskImpairedAt time.Time
	nearlyFullAt   time.Time
	// stalledSince begins an unbroken series of reports of a stalled disk, or is zero.
	stalledSince time.Time
	// hasLostLeader is set from a plan that finds that a range has left this leader by itself, until the next report.
	hasLostLeader bool
	capacity      placement.CapacityEstimator
	// restartedAt is when a new process last began to report with an unconfirmed disk.
	restartedAt time.Time
	// firstReport and lastReport came from the process processID.
	processID               uint64
	firstReport, lastReport reportNumber
	// firstVotingReport is the report since which the node has been up and able to vote.
	firstVotingReport reportNumber
	// hasNodeBlockingReason is reportRequest.HasNodeBlockingReason.
	hasNodeBlockingReason bool
	// blockedAt is since when the node reports but does not answer at its address, or zero.
	blockedAt time.Time
	isProbing bool
}

type rangeRecord struct {
	// stats was measured at statsEpoch by the leader of statsTerm.
	stats      placement.RangeStats
	statsEpoch keyspace.Epoch
	statsTerm  keyspace.Term
	// lagStartTimes holds when each of stats.LaggingNodes was first reported, by any leader.
	lagStartTimes []time.Time
	// leader, epoch and configVersion are those of the last plan.
	leader        keyspace.NodeID
	epoch         keyspace.Epoch
	configVersion keyspace.ConfigVersion
	seenAt        time.Time
	heldUntil     time.Time

	isRunning    bool
	targetNodes  []keyspace.NodeID
	targetLeader keyspace.NodeID
	// busyUntil is the end of a backoff, or of the wait for a report that shows an operation's result.
	busyUntil    time.Time
	failureCount int
	lastError    string
	// unreachableNodes are the receivers that leader could not reach since the last successful operation.
	unreachableNodes []keyspace.NodeID
	// failedLeaders are the leaders that could not reach a receiver since the last successful move.
	failedLeaders []keyspace.NodeID
	// cutReceivers are the receivers that failed checkReceiverLinks since the last successful move.
	cutReceivers []keyspace.NodeID
}

func newCoordinator(s *service, term keyspace.Term) *coordinator {
	return &coordinator{
		service: s, term: term,
		wakeup: s.Scheduler.NewSignal(), transferSlots: sched.NewSemaphore(s.Scheduler, maxConcurrentTransferCount),
		startedAt: s.Scheduler.Now(), nodes: map[keyspace.NodeID]*nodeRecord{}, ranges: map[keyspace.RangeID]*rangeRecord{},
	}
}

func (c *coordinator) isLeading() bool {
	replica, isFound := c.Host.GetReplica(keyspace.SystemRangeID)
	return isFound && replica.IsLeader && replica.Term == c.term
}

func getDownTimeout(state *system.State) time.Duration {
	return missedReportCount * getReportInterval(state)
}

func (c *coordinator) runLoop() {
	var planner placement.Planner
	for c.isLeading() {
		cluster, isInformed := c.describeCluster()
		if isInformed {
			c.startOperations(planner.PlanOperations(cluster), cluster)
			c.startRemoval(cluster)
		}
		pause := minPlanPause + time.Duration(len(cluster.Ranges))*planPausePerRange
		rangePool.ClearAndRecycle(cluster.Ranges)
		now := c.Scheduler.Now()
		costPause := planPauseFactor * min(now.Sub(cluster.Now), time.Duration(len(cluster.Ranges))*maxPlanDurationPerRange)
		if c.Admission.Delays.GetRange().High >= busyDelay {
			costPause = max(costPause, min(busyPauseFactor*costPause, monitorInterval))
		}
		idlePause := max(pause*idlePauseFactor, 2*costPause)
		pause = max(pause, costPause)
		deadline := now.Add(idlePause + time.Duration(c.Host.CountSkippableScans())*monitorInterval)
		c.Scheduler.Sleep(pause)
		c.wakeup.Wait(deadline)
		c.detectPause(deadline)
	}
}

// detectPause restarts failure detection if this process was suspended, because it then missed reports that were sent.
func (c *coordinator) detectPause(expectedAt time.Time) {
	if now := c.Scheduler.Now(); now.Sub(expectedAt) > getDownTimeout(c.Host.GetSystemState())/2 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.startedAt = now
	}
}

func (c *coordinator) handleReport(request reportRequest) (reportResponse, error) {
	// Such a node must count as down, and would store the system state without the fields that it does not know.
	if err := c.ActiveVersion.CheckSender("the reporting node", request.ClusterVersion, request.NewestClusterVersion); err != nil {
		return reportResponse{}, err
	}
	state := c.Host.GetSystemState()
	if node, isMember := state.FindNode(request.NodeID); isMember && node.State != system.NodeDecommissioned {
		epoch := c.GetAddressEpoch(state)
		if node.Address != request.Address || node.Zone != request.Zone || node.AddressEpoch < epoch {
			update := &system.UpdateNode{ID: request.NodeID, Address: request.Address, Zone: request.Zone, AddressEpoch: epoch}
			if _, _, err := c.proposeCommand(system.Command{UpdateNode: update}); err != nil {
				return reportResponse{}, err
			}
		} else if node.State == system.NodeReplaced {
			c.reinstateNode(node, state)
		}
		c.recordReport(&request, state)
	}
	response := reportResponse{Term: c.term, RouteSource: c.findRouteSource(request.NodeID, state)}
	response.Redundancy = c.getRedundancy(request.NodeID)
	response.IsVerdictConclusive = c.isVerdictConclusive(request.NodeID, response.Redundancy)
	if newer := c.getStateIfNewer(request.SystemVersion); newer != nil && (request.IsStateAwaited || c.admitStateResponse()) {
		response.State = newer
	}
	return response, nil
}

// admitStateResponse applies maxStateRate to each second.
func (c *coordinator) admitStateResponse() bool {
	now := c.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.stateWindowStart).Abs() >= time.Second {
		c.stateWindowStart, c.stateResponseCount = now, 0
	}
	c.stateResponseCount++
	return c.stateResponseCount <= maxStateRate
}

// findRouteSource returns a node's parent in the tree that distributes the directory.
func (c *coordinator) findRouteSource(id keyspace.NodeID, state *system.State) keyspace.NodeID {
	now := c.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.routeSources[id] == 0 || now.Sub(c.routeSourcesAt).Abs() > getReportInterval(state) {
		var liveIDs []keyspace.NodeID
		for _, node := range state.Nodes {
			if node.HasAddress() && now.Sub(c.getSilenceStart(c.ensureNodeRecord(node.ID, now))) < getDownTimeout(state) {
				liveIDs = append(liveIDs, node.ID)
			}
		}
		c.routeSources, c.routeSourcesAt = selectRouteSources(c.NodeID, liveIDs), now
	}
	return cmp.Or(c.routeSources[id], c.NodeID)
}

func (c *coordinator) recordReport(request *reportRequest, state *system.State) {
	now := c.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node := c.ensureNodeRecord(request.NodeID, now)
	wasDown := now.Sub(c.getSilenceStart(node)) >= getDownTimeout(state)
	if wasDown {
		node.returnedAt = now
	}
	c.lastReport++
	if wasDown || !canVote(&node.load) {
		node.firstVotingReport = c.lastReport
	}
	if node.lastReport = c.lastReport; node.processID != request.ProcessID {
		node.processID, node.firstReport = request.ProcessID, c.lastReport
		if request.Load.IsUnconfirmed {
			node.restartedAt = now
		}
	}
	if wasDown || node.reportedAt.IsZero() || isImpaired(node.load) != isImpaired(request.Load) {
		c.wakeup.Notify()
	}
	node.load, node.reportedAt, node.hasLostLeader = request.Load, now, false
	node.hasNodeBlockingReason = request.HasNodeBlockingReason
	node.capacity.AddSample(now, float64(request.Load.ShedShare), &state.Settings)
	if !request.Load.IsDiskStalled {
		node.stalledSince = time.Time{}
	} else if node.stalledSince.IsZero() {
		node.stalledSince = now
	}
	if request.Load.IsDiskStalled || request.Load.IsAtDiskLimit {
		node.diskImpairedAt = now
	}
	if float64(request.Load.BacklogBytes) > nearlyFullShare*float64(request.Load.BacklogLimit) {
		node.nearlyFullAt = now
	}
	c.recordRoutes(request.Ranges)
	for i := range request.Ranges {
		route, stats := &request.Ranges[i].Route, request.Ranges[i].Stats
		record := c.ensureRangeRecord(route.Descriptor.ID)
		if route.Leader == 0 || route.Term < record.statsTerm {
			continue
		}
		// A new leader has not measured yet, and the load has not gone away.
		if !stats.HasLoad && route.Descriptor.Epoch == record.statsEpoch {
			stats.Load, stats.HasLoad = record.stats.Load, record.stats.HasLoad
		}
		record.updateLagStartTimes(stats.LaggingNodes, now)
		record.stats, record.statsEpoch, record.statsTerm = stats, route.Descriptor.Epoch, route.Term
	}
}

// recordRoutes updates the directory in one pass. Inserting each new range by itself would make a bulk split quadratic.
func (c *coordinator) recordRoutes(reports []RangeReport) {
	routes := c.reportedRouteBuffer[:0]
	for i := range reports {
		routes = append(routes, reports[i].Route)
	}
	c.reportedRouteBuffer = routes
	slices.SortStableFunc(routes, compareRouteStarts)
	version := c.Directory.GetVersion()
	if c.Directory.UpdateAll(routes); c.Directory.GetVersion() != version {
		c.wakeup.Notify()
	}
}

func compareRouteStarts(a, b kv.Route) int {
	return cmp.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start)
}

func (c *coordinator) ensureNodeRecord(id keyspace.NodeID, now time.Time) *nodeRecord {
	if c.nodes[id] == nil {
		c.nodes[id] = &nodeRecord{noticedAt: now}
	}
	return c.nodes[id]
}

func (c *coordinator) ensureRangeRecord(id keyspace.RangeID) *rangeRecord {
	if c.ranges[id] == nil {
		c.ranges[id] = &rangeRecord{}
	}
	return c.ranges[id]
}

// getSilenceStart returns the time since which the coordinator has listened for the node without hearing from it.
func (c *coordinator) getSilenceStart(node *nodeRecord) time.Time {
	return slices.MaxFunc([]time.Time{c.startedAt, node.noticedAt, node.reportedAt}, time.Time.Compare)
}

func isImpaired(load nodeapi.NodeLoad) bool {
	// Transfers would void the uploads with which a node at its limit frees space.
	return load.IsLeaving || load.IsUnconfirmed || load.IsDiskStalled || load.IsAtDiskLimit && !load.IsFreeingSpace
}

// holdRanges also stores the holds, for the coordinators of later terms.
func (c *coordinator) holdRanges(request HoldRequest) (kv.Empty, error) {
	var holds []system.RangeHold
	for _, id := range request.RangeIDs {
		holds = append(holds, system.RangeHold{RangeID: id, StartTime: c.Scheduler.Now().UnixNano(), Duration: request.Duration})
	}
	c.adoptHolds(holds)
	_, _, err := c.proposeCommand(system.Command{AddRangeHolds: holds})
	return kv.Empty{}, err
}

func (c *coordinator) adoptHolds(holds []system.RangeHold) {
	now := c.Scheduler.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, hold := range holds {
		c.ensureRangeRecord(hold.RangeID).extendHold(now.Add(hold.GetRemaining(now.UnixNano())))
	}
}

func (c *coordinator) pauseBalancing(duration time.Duration) (kv.Empty, error) {
	if duration < 0 || duration > maxBalancingPause {
		return kv.Empty{}, kv.NewError(kv.StatusInvalid, "pause duration %s is not between 0s and %s", duration, maxBalancingPause)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.balancingPausedUntil = c.Scheduler.Now().Add(duration)
	return kv.Empty{}, nil
}

func (r *rangeRecord) extendHold(until time.Time) {
	if until.After(r.heldUntil) {
		r.heldUntil = until
	}
}
