package admin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func describeRange(c *nodetest.Cluster, key keyspace.Key) *keyspace.Descriptor {
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, key, kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	return &route.Descriptor
}

func TestDelayedSplitOrMergeDoesNotUndoLaterOne(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		requireBoundary := func(description string, isExpected bool) {
			if span := describeRange(c, "m").Span; span.Start == "m" != isExpected {
				t.Fatalf("after %s, key m is in span %s", description, span)
			}
		}
		deliverSplit := c.RecordAttempts(func(r *router.Router) error { return admin.SplitKeys(r, []keyspace.Key{"m"}, c.GetDeadline()) })
		deliverMerge := c.RecordAttempts(func(r *router.Router) error { return admin.MergeAt(r, "m", c.GetDeadline()) })
		deliverSplit()
		requireBoundary("a delayed split", false)
		c.SplitAt("m")
		deliverMerge()
		requireBoundary("a delayed merge", true)

		right := describeRange(c, "m")
		request := nodeapi.MergeRequest{Boundary: "m", IsManual: true, RightEpoch: right.Epoch, RightConfigVersion: right.ConfigVersion}
		c.SplitAt("m")
		_, _ = router.CallRange(c.Router, nodeapi.MergeRange, "a", request, c.GetDeadline())
		requireBoundary("the first attempt of a merge that preceded a repeated split", true)
	})
}

func TestAutomaticMergeKeepsBoundaryThatBecameManual(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		_, err := router.CallRange(c.Router, nodeapi.SplitRange, "m", nodeapi.SplitRequest{}, c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(time.Second)
		left, right := describeRange(c, "a"), describeRange(c, "m")
		c.SplitAt("m")
		// The left leader has checked the boundary before the split, and proposes after it.
		prepare := &rangestate.PrepareMerge{Epoch: left.Epoch, ConfigVersion: left.ConfigVersion, Right: *right}
		isProposed := slices.ContainsFunc(c.Nodes, func(member *nodetest.Member) bool {
			_, err := member.GetHost().Propose(left.ID, &rangestate.Command{PrepareMerge: prepare}).Wait(c.GetDeadline())
			return err == nil
		})
		c.Sleep(10 * time.Second)
		if span := describeRange(c, "m").Span; !isProposed || span.Start != "m" {
			t.Errorf("key m is in span %s; the merge was proposed: %t", span, isProposed)
		}
	})
}

func TestDelayedMoveDoesNotUndoLaterOne(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		initial := describeRange(c, "k")
		expected := initial.ListNodes()
		source, target := expected[0], 1+2+3+4-expected[0]-expected[1]-expected[2]
		deliverMove := c.RecordAttempts(func(r *router.Router) error {
			return admin.MoveReplica(r, initial.ID, source, target, c.GetDeadline())
		})
		c.RequireNoError(admin.MoveReplica(c.Router, initial.ID, target, source, c.GetDeadline()))
		deliverMove()
		if actual := describeRange(c, "k").ListNodes(); !slices.Equal(actual, expected) {
			t.Errorf("the range is on nodes %v, expected %v", actual, expected)
		}
	})
}

// The coordinator sends such a request while replicas is 3.
func TestMoveKeepsConfiguredReplicaCount(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5, Settings: []string{"replicas=5"}}, func(c *nodetest.Cluster) {
		request := nodeapi.NewChangeReplicasRequest(describeRange(c, "k"), []keyspace.NodeID{1, 2, 3})
		if route, err := router.CallRange(c.Router, nodeapi.ChangeReplicas, "k", request, c.GetDeadline()); err == nil {
			t.Errorf("with replicas=5, the range has moved to nodes %v", route.Descriptor.ListNodes())
		}
	})
}

func TestDelayedConfirmationDoesNotConfirmNextProcess(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		restarted := c.Nodes[0]
		nodeID := restarted.GetNodeID()
		deliverConfirmation := c.RecordAttempts(func(r *router.Router) error {
			return admin.ConfirmDisks(r, []keyspace.NodeID{nodeID}, false, c.GetDeadline())
		})
		for _, member := range c.Nodes {
			c.CutPower(member)
		}
		c.StartNode(restarted)
		c.Sleep(10 * time.Second)
		deliverConfirmation()
		if !restarted.GetHost().GetNodeLoad().IsUnconfirmed {
			t.Error("a request for the previous process has confirmed the disk")
		}
	})
}
