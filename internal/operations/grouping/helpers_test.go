package grouping_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var meterRule = keygroup.Rule{Prefix: "m/", ComponentCount: 2}

type cluster struct {
	*nodetest.Cluster
	t *testing.T
}

func runCluster(t *testing.T, options nodetest.Options, test func(cluster)) {
	t.Parallel()
	nodetest.Run(t, options, func(c *nodetest.Cluster) { test(cluster{c, t}) })
}

func runWithRule(t *testing.T, options nodetest.Options, test func(cluster)) {
	runCluster(t, options, func(c cluster) {
		c.setRule(meterRule)
		test(c)
	})
}

func (c cluster) setRule(rule keygroup.Rule) {
	c.t.Helper()
	c.RequireNoError(grouping.ChangeRule(c.Router, rule, c.GetDeadline()))
}

func newPut(key, value string) kv.Mutation {
	return kv.Mutation{Key: []byte(key), Value: []byte(value)}
}

func newConditionalPut(key, value string, condition kv.Condition) kv.Mutation {
	return kv.Mutation{Key: []byte(key), Value: []byte(value), Condition: condition}
}

// newNewerPut has a version of one byte.
func newNewerPut(key, value string) kv.Mutation {
	condition, _ := kv.NewNewerCondition(1)
	return newConditionalPut(key, value, condition)
}

func newSingle(mutation kv.Mutation) kv.Request { return mutation.NewRequest() }

func newAtomic(mutations ...kv.Mutation) kv.Request {
	request, err := kv.NewAtomicRequest(nil, mutations)
	if err != nil {
		panic(err)
	}
	return request
}

// stateSkipped is the result of a late newReport.
const stateSkipped kv.MutationSet = 1 << 1

func newReport(version string) kv.Request {
	return newAtomic(newPut("m/1/h"+version, version), newNewerPut("m/1/state", version))
}

func (c cluster) requireResponse(response kv.Response, status kv.Status, skipped kv.MutationSet) {
	c.t.Helper()
	if response.Status != status || response.GetSkipped() != skipped {
		c.t.Fatalf("status %q (%s) with skipped set %b, expected %q with %b", response.Status, response.Message, response.GetSkipped(), status, skipped)
	}
}

func (c cluster) requireWrite(request kv.Request, status kv.Status, skipped kv.MutationSet) {
	c.t.Helper()
	c.requireResponse(c.Router.Execute(request, c.GetDeadline()), status, skipped)
}

// requireEntries compares all data with KEY=VALUE pairs.
func (c cluster) requireEntries(expected string) {
	c.t.Helper()
	var entries []string
	execute := func(request kv.Request) kv.Response { return c.Router.Execute(request, c.GetDeadline()) }
	for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan}, execute) {
		c.RequireNoError(err)
		entries = append(entries, string(entry.Key)+"="+string(entry.Value))
	}
	if actual := strings.Join(entries, " "); actual != expected {
		c.t.Fatalf("the cluster holds %q, expected %q", actual, expected)
	}
}

func (c cluster) findLeader(key string) (*nodetest.Member, keyspace.RangeID) {
	c.t.Helper()
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, keyspace.Key(key), kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	node, _ := c.ReadSystemState().FindNode(route.Leader)
	for _, member := range c.Nodes {
		if member.Address == node.Address {
			return member, route.Descriptor.ID
		}
	}
	c.t.Fatalf("no member is node %d", route.Leader)
	return nil, 0
}

// assignID makes all attempts with the result attempts of one write.
func (c cluster) assignID(request kv.Request) kv.Request {
	request.ID, request.DeduplicationTime = kv.OperationID{Client: c.Random().Uint64(), Sequence: 1}, kv.NewDeduplicationTime(c.Now())
	return request
}

// startAttempts hands requests to their leader together, without a router.
func (c cluster) startAttempts(requests ...kv.Request) (waitForResponse func(index int) kv.Response) {
	leader, rangeID := c.findLeader(string(requests[0].Key))
	var calls []*kv.Call
	var futures []*sched.Future[kv.Response]
	for _, request := range requests {
		if request.RangeID = rangeID; request.ID.Client == 0 {
			request = c.assignID(request)
		}
		future := sched.NewFuture[kv.Response](c)
		calls = append(calls, &kv.Call{Request: request, Completer: kv.CompleterFunc(func(call *kv.Call) { future.Resolve(call.Response, nil) })})
		futures = append(futures, future)
	}
	leader.Submit(calls)
	return func(index int) kv.Response {
		response, err := futures[index].Wait(c.Now().Add(time.Minute))
		c.RequireNoError(err)
		return response
	}
}

func (c cluster) requireAttempt(request kv.Request, status kv.Status, skipped kv.MutationSet) {
	c.t.Helper()
	c.requireResponse(c.startAttempts(request)(0), status, skipped)
}

func (c cluster) transferLeadership(key string, target *nodetest.Member) {
	c.t.Helper()
	for _, node := range c.ReadSystemState().Nodes {
		if node.Address == target.Address {
			_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, keyspace.Key(key), nodeapi.TransferRequest{NodeID: node.ID}, c.GetDeadline())
			c.RequireNoError(err)
		}
	}
}
