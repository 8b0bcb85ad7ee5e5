package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

func TestChildInheritsTheLeaderWithoutAnElection(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		leader := c.describeRange(leftKey).Leader
		c.SplitAt(boundary)
		c.PutValue("in the child", rightKey)
		if child := c.describeRange(rightKey); child.Leader != leader || child.Term != replica.InitialPosition.Term {
			t.Errorf("node %d leads the child in term %d, expected node %d in the first term", child.Leader, child.Term, leader)
		}
	})
}

func TestChildWithoutAQuorumNeitherAnswersNorSettlesTheSplit(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		leader := c.findMember(c.describeRange(leftKey).Leader)
		restore := c.AddFilter(func(message nodetest.RaftMessage) bool {
			isChild := message.RangeID != leftID && message.RangeID != keyspace.SystemRangeID
			return isChild && message.Message.Kind == consensus.MessageAppendResponse
		})
		c.SplitAt(boundary)
		response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(rightKey)}, c.Now().Add(time.Second))
		if state := getLocalState(leader, leftID); response.Status == kv.StatusOK || !state.HasUnsettledSplit() {
			t.Errorf("the get has status %q and the parent has %+v, expected no answer and an unsettled split",
				response.Status, state.UnsettledSplit)
		}
		c.restartNode(leader)
		restore()
		c.PutValue("after the restart", rightKey)
		if term := c.describeRange(rightKey).Term; term == replica.InitialPosition.Term {
			t.Errorf("the child has a second leader in term %d", term)
		}
	})
}
