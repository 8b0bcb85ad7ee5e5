package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/votebound"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestEvidenceNamesDemotedVoter(t *testing.T) {
	getEvidence := kv.NewUndeclaredMethod[kv.Empty, votebound.PeerEvidence]("node.get_evidence")
	nodetest.Run(t, spareNodeOptions, func(c *nodetest.Cluster) {
		s := newJointScenario(c)
		descriptor := &s.info.Descriptor
		// The move stops before it removes the demoted voter.
		s.isLost = func(message nodetest.RaftMessage) bool {
			return slices.ContainsFunc(multiraft.ListCommands(message.Message), func(command *rangestate.Command) bool {
				return command.ChangeReplicas != nil && len(command.ChangeReplicas.Replicas) == len(descriptor.Replicas)
			})
		}
		if admin.MoveReplica(c.Router, descriptor.ID, s.second.GetNodeID(), s.spare.GetNodeID(), c.Now().Add(3*time.Second)) == nil {
			t.Fatal("the move has finished")
		}
		expected, _ := descriptor.FindReplicaOnNode(s.second.GetNodeID())
		answer, err := router.CallNode(c.Router, getEvidence, s.leader.GetNodeID(), kv.Empty{}, c.GetDeadline())
		c.RequireNoError(err)
		answer, err = votebound.UnpackEvidence(answer)
		if c.RequireNoError(err); answer.Replicas[descriptor.ID].MaxDemotedID != expected.ID {
			t.Errorf("the evidence is %+v, expected MaxDemotedID %d", answer.Replicas[descriptor.ID], expected.ID)
		}
	})
}
