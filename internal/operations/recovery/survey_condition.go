package recovery

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// probeTimeout is how long a node waits for the lost nodes, which have already been silent for silenceTimeout.
const probeTimeout = 2 * time.Second

// surveyCondition is what a survey has found. The node that removes the lost nodes checks it, since the command may
// have been paused for any time. All later steps depend on the command's own pin.
type surveyCondition struct {
	Lost nodeSet `cbor:"1,keyasint,omitempty"`
	// MaxVersion is set for the rebuild of the system range. A later state shows that it has had a majority since.
	MaxVersion system.Version `cbor:"2,keyasint,omitempty"`
	// Pin is compared unless MaxVersion is set. Every other recovery changes it.
	Pin system.RecoveryPin `cbor:"3,keyasint,omitzero"`
	// NextNodeID is set unless the lost nodes are fenced already. Until then, a lost range may regain its majority and
	// move to new nodes, which the command does not ask.
	NextNodeID keyspace.NodeID `cbor:"4,keyasint,omitempty"`
	// Token is set for the node that has watched the owner record, or for the leader of a surviving system range.
	Token *ownership.TokenObservation `cbor:"5,keyasint,omitempty"`
}

// checkState fails if state contradicts the survey.
func (c *surveyCondition) checkState(state *system.State) error {
	switch {
	case c.MaxVersion != 0 && state.Version > c.MaxVersion:
		return kv.NewError(kv.StatusFailed, "the system range has changed since this command found it lost")
	case c.MaxVersion == 0 && state.Recovery.Pin != c.Pin:
		return errSuperseded
	case c.NextNodeID != 0 && state.NextNodeID != c.NextNodeID:
		return kv.NewError(kv.StatusFailed, "node %d has joined since this command listed the nodes", state.NextNodeID-1)
	}
	return nil
}

// checkSilence fails if a node of lost, which is still a member, answers now.
func (s *service) checkSilence(lost nodeSet) error {
	members := slices.DeleteFunc(slices.Clone(lost), s.Host.GetSystemState().IsLost)
	deadline := s.Scheduler.Now().Add(probeTimeout)
	return sched.RunParallel(s.Scheduler, len(members), len(members), func(index int) error {
		answer, err := router.CallNode(s.Router, control.DescribeNode, members[index], control.DescribeNodeRequest{}, deadline)
		if err == nil && answer.NodeID == members[index] {
			return kv.NewError(kv.StatusFailed, "node %d did not answer this command, but answers node %d", answer.NodeID, s.NodeID)
		}
		return nil
	})
}

// tokenRequest names the nodes whose claims count like a renewal of the token.
type tokenRequest struct {
	Lost nodeSet `cbor:"1,keyasint,omitempty"`
}

// fenceLostMajority stores the fence of request.State in the bucket, if this node has watched the owner record.
func (s *service) fenceLostMajority(request *fenceRequest) error {
	if request.Survey.Token == nil {
		return nil
	}
	return s.tokenWatch.FenceLostMajority(s.Services, *request.Survey.Token, &request.State, s.getDeadline())
}
