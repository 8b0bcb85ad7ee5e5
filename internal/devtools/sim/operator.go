package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// adminCall is one command of an operator. Under faults any command may fail, so only its effects are checked.
type adminCall struct {
	*client
	deadline time.Time
	target   any
	err      error
}

var adminOperations = []action[*adminCall]{
	{"split", (*adminCall).splitRange},
	{"merge", (*adminCall).mergeRanges},
	{"move", (*adminCall).moveReplica},
	{"transfer", (*adminCall).transferLeadership},
	{"tier", func(a *adminCall) { _, a.err = tiering.TierSpan(a.router, a.drawSpan(), false, a.deadline) }},
	{"evict", func(a *adminCall) { _, a.err = tiering.TierSpan(a.router, a.drawSpan(), true, a.deadline) }},
	{"compact", func(a *adminCall) { _, a.err = tiering.CompactSpan(a.router, a.drawSpan(), a.deadline) }},
	{"compact middle", (*adminCall).compactMiddle},
	{"collect", func(a *adminCall) { _, a.err = gc.RunCollection(a.router, 0, a.deadline) }},
	{"publish a point", func(a *adminCall) { _, a.err = gc.PublishPoint(a.router, 0, a.deadline) }},
	{"verify", (*adminCall).verifySpan},
}

func (c *client) runAdminOperation() {
	random := c.process.Random()
	operation := findAction(adminOperations, drawItem(random, c.scenario.AdminOperations...))
	call := &adminCall{client: c, deadline: c.getDeadline(drawDuration(random, 200*time.Millisecond, 10*time.Second))}
	if c.adminStarted != nil {
		c.adminStarted.Notify()
	}
	startTime := c.simulation.GetElapsedTime()
	operation.run(call)
	c.coverage[fmt.Sprintf("operator %s: succeeded %t", operation.name, call.err == nil)]++
	c.logger.Debug("operator", "command", operation.name, "target", call.target, "start", startTime.Seconds(), "error", call.err)
}

func (a *adminCall) drawSpan() keyspace.Span {
	span := a.workload.drawSpan(a.process.Random())
	a.target = span
	return span
}

// drawRoute returns the range of a random key, or sometimes the system range.
func (a *adminCall) drawRoute() (route kv.Route) {
	key := a.workload.drawBoundary(a.process.Random())
	if a.process.Random().IntN(10) == 0 {
		key = keyspace.SystemKey
	}
	route, a.err = router.CallRange(a.router, nodeapi.DescribeRange, key, kv.Empty{}, a.deadline)
	a.target = route.Descriptor
	return route
}

// splitRange keeps the ranges few, so that a boundary change often meets the previous one.
func (a *adminCall) splitRange() {
	const maxRangeCount = 8
	if len(a.router.GetDirectory().List(keyspace.UserSpan)) >= maxRangeCount && a.process.Random().IntN(8) > 0 {
		a.mergeRanges()
		return
	}
	a.splitAt(a.workload.drawBoundary(a.process.Random()))
}

func (a *adminCall) splitAt(key keyspace.Key) {
	a.target = key
	_, a.err = router.CallRange(a.router, nodeapi.SplitRange, key, nodeapi.SplitRequest{IsManual: drawBool(a.process.Random())}, a.deadline)
}

func (a *adminCall) mergeRanges() {
	span := a.drawRoute().Descriptor.Span
	if boundary := drawItem(a.process.Random(), span.Start, span.End); a.err == nil {
		a.mergeAt(boundary)
	}
}

func (a *adminCall) mergeAt(key keyspace.Key) {
	a.target, a.err = key, admin.MergeAt(a.router, key, a.deadline)
}

// compactMiddle splits a span off, compacts only that part and merges it back, which leaves references with a gap in between (I1).
func (a *adminCall) compactMiddle() {
	span := a.drawSpan()
	a.splitAt(span.Start)
	a.splitAt(span.End)
	_, _ = tiering.TierSpan(a.router, span, true, a.deadline)
	_, _ = tiering.CompactSpan(a.router, span, a.deadline)
	a.mergeAt(span.Start)
	a.mergeAt(span.End)
}

func (a *adminCall) moveReplica() {
	descriptor := a.drawRoute().Descriptor
	if a.err != nil {
		return
	}
	members := descriptor.ListNodes()
	var others []keyspace.NodeID
	for _, m := range a.machines {
		if nodeID := m.getNodeID(); nodeID != 0 && !slices.Contains(members, nodeID) {
			others = append(others, nodeID)
		}
	}
	if random := a.process.Random(); len(others) == 0 {
		a.err = fmt.Errorf("range %d is on every node", descriptor.ID)
	} else {
		a.err = admin.MoveReplica(a.router, descriptor.ID, drawItem(random, members...), drawItem(random, others...), a.deadline)
	}
}

func (a *adminCall) transferLeadership() {
	if descriptor := a.drawRoute().Descriptor; a.err == nil {
		request := nodeapi.TransferRequest{NodeID: drawItem(a.process.Random(), descriptor.ListNodes()...)}
		_, a.err = router.CallRange(a.router, nodeapi.TransferLeadership, descriptor.Span.Start, request, a.deadline)
	}
}

func (a *adminCall) verifySpan() {
	var report verify.Report
	report, a.err = verify.CheckSpan(a.router, a.drawSpan(), a.deadline)
	a.checkProblems(report.Problems)
}

// checkProblems fails the run on any finding that no fault explains: no fault makes replicas diverge.
func (c *cluster) checkProblems(problems []verify.Problem) {
	for _, problem := range problems {
		isExplained := problem.Kind == verify.ProblemHotData && (c.hasFlippedBits || slices.Contains(c.scenario.Faults, "disk errors")) ||
			problem.Kind == verify.ProblemLog && c.hasFlippedLogBits ||
			problem.Kind == verify.ProblemObject && c.damagedObjects[problem.Object]
		if problem.IsFault() && !isExplained {
			c.failRun("verify reports: %v", problem)
		}
	}
}
