package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

const (
	adminTimeout = 4 * time.Second
	// maxRangeCount keeps the workload's ranges few, so that one change often meets another.
	maxRangeCount = 12
)

// errNotApplicable means that an operation found nothing to work on.
var errNotApplicable = errors.New("not applicable")

// operator forces the background work that would otherwise be rare. Under faults any of its operations may fail, so
// only their effects on the workload are checked.
type operator struct {
	workload *Workload
	router   *router.Router
}

// adminCall is one operation on the range in route.
type adminCall struct {
	*operator
	random   *rand.Rand
	route    kv.Route
	deadline time.Time
}

type adminOperation struct {
	name string
	run  func(adminCall) error
}

func (o *operator) listTasks() []task {
	split, merge := adminOperation{"split", adminCall.splitRange}, adminOperation{"merge", adminCall.mergeRanges}
	tier, evict := adminOperation{"tier", adminCall.tierRange}, adminOperation{"evict", adminCall.evictRange}
	compact := adminOperation{"compact", adminCall.compactRange}
	return []task{
		o.newTask(200*time.Millisecond, split, split, merge),
		o.newTask(200*time.Millisecond, split, merge),
		o.newTask(600*time.Millisecond, adminOperation{"move", adminCall.moveReplica}, adminOperation{"transfer", adminCall.transferLeadership}),
		o.newTask(200*time.Millisecond, tier, evict, compact),
		o.newTask(200*time.Millisecond, tier, evict, compact),
		o.newTask(2*time.Second, adminOperation{"collect", adminCall.collectGarbage}, adminOperation{"verify", adminCall.verifyRange}),
	}
}

func (o *operator) newTask(maxPause time.Duration, operations ...adminOperation) task {
	return func(_ context.Context, random *rand.Rand) time.Duration {
		call, operation := adminCall{operator: o, random: random, deadline: time.Now().Add(adminTimeout)}, drawItem(random, operations...)
		var err error
		if call.route, err = router.CallRange(o.router, nodeapi.DescribeRange, o.drawTarget(operation, random), kv.Empty{}, call.deadline); err == nil {
			err = operation.run(call)
		}
		if !errors.Is(err, errNotApplicable) {
			o.workload.countOutcome("operator "+operation.name, kv.GetStatus(err))
		}
		return maxPause
	}
}

// drawTarget returns a key of the workload, or sometimes one of the main job or the system range.
func (o *operator) drawTarget(operation adminOperation, random *rand.Rand) keyspace.Key {
	switch draw := random.IntN(10); {
	case draw == 0 && (operation.name == "move" || operation.name == "transfer"):
		return keyspace.SystemKey
	case draw == 1:
		return keyspace.Key(fmt.Sprintf("m/%04d", random.IntN(1000)))
	default:
		return o.workload.drawKey(random)
	}
}

func (a adminCall) listWorkloadRanges() []kv.Route {
	return a.router.GetDirectory().List(keyspace.NewPrefixSpan(a.workload.prefix))
}

func (a adminCall) splitRange() error {
	if len(a.listWorkloadRanges()) >= maxRangeCount {
		return errNotApplicable
	}
	_, err := router.CallRange(a.router, nodeapi.SplitRange, a.workload.drawKey(a.random), nodeapi.SplitRequest{IsManual: a.random.IntN(2) == 0}, a.deadline)
	return err
}

// mergeRanges picks any of the workload's boundaries, so that those among cold registers disappear too.
func (a adminCall) mergeRanges() error {
	routes := a.listWorkloadRanges()
	if len(routes) < 2 {
		return errNotApplicable
	}
	return admin.MergeAt(a.router, drawItem(a.random, routes[1:]...).Descriptor.Span.Start, a.deadline)
}

func (a adminCall) moveReplica() error {
	state, err := admin.GetSystemState(a.router, a.deadline)
	if err != nil {
		return err
	}
	members := a.route.Descriptor.ListNodes()
	var others []keyspace.NodeID
	for _, node := range state.Nodes {
		if node.HasAddress() && !slices.Contains(members, node.ID) {
			others = append(others, node.ID)
		}
	}
	if len(others) == 0 {
		return errNotApplicable
	}
	return admin.MoveReplica(a.router, a.route.Descriptor.ID, drawItem(a.random, members...), drawItem(a.random, others...), a.deadline)
}

func (a adminCall) transferLeadership() error {
	request := nodeapi.TransferRequest{NodeID: drawItem(a.random, a.route.Descriptor.ListNodes()...)}
	_, err := router.CallRange(a.router, nodeapi.TransferLeadership, a.route.Descriptor.Span.Start, request, a.deadline)
	return err
}

func (a adminCall) tierRange() error {
	_, err := tiering.TierSpan(a.router, a.route.Descriptor.Span, false, a.deadline)
	return err
}

func (a adminCall) evictRange() error {
	_, err := tiering.TierSpan(a.router, a.route.Descriptor.Span, true, a.deadline)
	return err
}

func (a adminCall) compactRange() error {
	_, err := tiering.CompactSpan(a.router, a.route.Descriptor.Span, a.deadline)
	return err
}

func (a adminCall) collectGarbage() error {
	_, err := gc.RunCollection(a.router, 0, a.deadline)
	return err
}

func (a adminCall) verifyRange() error {
	return a.verifySpan(a.route.Descriptor.Span, a.deadline)
}

// verifySpan records each fault that verify finds as a violation. It fails if the check was incomplete.
func (o *operator) verifySpan(span keyspace.Span, deadline time.Time) error {
	report, err := verify.CheckSpan(o.router, span, deadline)
	for _, problem := range report.Problems {
		if problem.IsFault() {
			o.workload.addViolation("verify reports: %v", problem)
		} else if err == nil {
			err = kv.NewError(kv.StatusRetry, "%v", problem)
		}
	}
	return err
}

func (o *operator) verifyCluster(ctx context.Context) error {
	return retryUntilSuccess(ctx, func(context.Context) error { return o.verifySpan(keyspace.UserSpan, time.Now().Add(recoveryTimeout)) })
}

// rewriteAllData leaves each key only in a new object, and deletes every other object.
func (o *operator) rewriteAllData(context.Context) error {
	if _, err := tiering.TierSpan(o.router, keyspace.UserSpan, true, time.Now().Add(recoveryTimeout)); err != nil {
		return err
	}
	if _, err := tiering.CompactSpan(o.router, keyspace.UserSpan, time.Now().Add(recoveryTimeout)); err != nil {
		return err
	}
	_, err := gc.RunCollection(o.router, 0, time.Now().Add(recoveryTimeout))
	return err
}
