package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// silenceTimeout is how long a node must fail to answer before it counts as lost. No deadline shortens it.
const silenceTimeout = 5 * time.Second

var errNoSurvivor = errors.New("no node that answers is a member any more; use `tierkv recover cluster`")

// survey is what the nodes that answer know. It needs no quorum.
type survey struct {
	// state is the newest that any of them, or the bucket, has.
	state           *system.State
	survivors, lost nodeSet
	replicas        []knownReplica
	// removed and firstJoinedID are as in voterSet.
	removed       []replicaKey
	firstJoinedID keyspace.NodeID

	isAsked     map[callTarget]bool
	hasAnswered map[keyspace.NodeID]bool
	// recordedNodeIDs is stateRecord.NodeIDs, if the system range is lost.
	recordedNodeIDs []keyspace.NodeID
	// token is the owner record that confirmSystemLoss has found unchanged.
	token ownership.TokenObservation
}

// callTarget is a member with the address that a state gave it or, if nodeID is zero, any node at address.
type callTarget struct {
	nodeID  keyspace.NodeID
	address string
}

func (s *survey) getVoters() voterSet {
	return voterSet{Survivors: s.survivors, Removed: s.removed, FirstJoinedID: s.firstJoinedID}
}

func (s *survey) isSystemLost() bool { return len(s.findLostSpans(keyspace.SystemSpan)) > 0 }

// findAnyState asks all endpoints at once, since lost and wiped nodes may never answer.
func (c Client) findAnyState() (*system.State, error) {
	scheduler, endpoints := c.Router.GetScheduler(), c.Router.GetEndpoints()
	first, deadline := sched.NewFuture[*system.State](scheduler), scheduler.Now().Add(2*silenceTimeout)
	scheduler.Go(func() {
		err := sched.RunParallel(scheduler, len(endpoints), len(endpoints), func(i int) error {
			request := control.DescribeNodeRequest{}
			answer, err := router.CallAddress(c.Router, control.DescribeNode, endpoints[i], request, deadline)
			if err == nil {
				first.Resolve(answer.State, nil)
			}
			return err
		})
		first.Resolve(nil, fmt.Errorf("no endpoint is a member that answers: %w", err))
	})
	return first.Wait(time.Time{})
}

// findSurvivors asks every endpoint and every member, including those that only another member or the bucket
// knows of. It sets c.nodeID.
func (c *Client) findSurvivors() (*survey, error) {
	first, err := c.findAnyState()
	if err != nil {
		return nil, err
	}
	s := &survey{state: first, isAsked: map[callTarget]bool{}, hasAnswered: map[keyspace.NodeID]bool{}}
	for addresses := c.Router.GetEndpoints(); ; {
		if err := c.askNodes(s, addresses); err != nil {
			return nil, err
		}
		if s.classifyNodes(); len(s.survivors) == 0 {
			return nil, errNoSurvivor
		}
		c.nodeID = s.survivors[0]
		if err := c.collectReplicas(s, keyspace.Span{}); err != nil {
			return nil, err
		}
		previous := s.state
		if s.isSystemLost() {
			err = c.addStoredState(s)
		} else {
			s.state, err = admin.GetSystemState(c.Router, c.Deadline)
		}
		if err != nil {
			return nil, err
		}
		addresses = listNewAddresses(previous, s.state)
		surveyed := s.survivors
		if s.classifyNodes(); len(s.listUnasked(addresses)) == 0 && slices.Equal(surveyed, s.survivors) {
			return s, s.checkUnknownNodes()
		}
	}
}

// listNewAddresses returns those that no survivor could have given the router. It omits the addresses from before a
// move or copy of the cluster, where an original may run (I14).
func listNewAddresses(previous, next *system.State) (addresses []string) {
	for _, node := range next.Nodes {
		known, _ := previous.FindNode(node.ID)
		if node.HasAddress() && node.Address != known.Address && node.AddressEpoch+1 >= previous.GetNextAddressEpoch() {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (s *survey) listUnasked(addresses []string) (targets []callTarget) {
	for _, address := range addresses {
		targets = append(targets, callTarget{address: address})
	}
	for _, node := range s.state.Nodes {
		switch {
		case s.hasAnswered[node.ID]:
		case node.HasAddress():
			targets = append(targets, callTarget{node.ID, node.Address})
		case node.State == system.NodeReplaced && node.AddressEpoch+1 >= s.state.GetNextAddressEpoch():
			// Its disk may have returned, and the router has no address for it.
			targets = append(targets, callTarget{address: node.Address})
		}
	}
	return slices.DeleteFunc(targets, func(target callTarget) bool { return s.isAsked[target] })
}

// askNodes returns once the nodes at addresses and all members of the newest state have answered or timed out.
func (c Client) askNodes(s *survey, addresses []string) error {
	scheduler := c.Router.GetScheduler()
	for targets := s.listUnasked(addresses); len(targets) > 0; targets = s.listUnasked(nil) {
		answers, deadline := make([]control.NodeDescription, len(targets)), scheduler.Now().Add(silenceTimeout)
		err := sched.RunParallel(scheduler, len(targets), len(targets), func(i int) (err error) {
			answers[i], err = c.describeNode(targets[i], deadline)
			return err
		})
		if err != nil {
			return err
		}
		for i, answer := range answers {
			if s.isAsked[targets[i]] = true; answer.State == nil || answer.State.ClusterID != s.state.ClusterID {
				continue
			}
			if version.CheckCluster("the node", answer.ClusterVersion) != nil {
				return kv.NewError(kv.StatusInvalid, "the node at %s has cluster version %d, expected %d; use the command of "+
					"its release", targets[i].address, answer.ClusterVersion, version.Cluster)
			}
			if s.hasAnswered[answer.NodeID] = true; answer.State.Version > s.state.Version {
				s.state = answer.State
			}
		}
	}
	return nil
}

// describeNode returns the zero description if target does not answer. A refusal is an error, since that node runs.
func (c Client) describeNode(target callTarget, deadline time.Time) (answer control.NodeDescription, err error) {
	if request := (control.DescribeNodeRequest{}); target.nodeID != 0 {
		answer, err = router.CallNode(c.Router, control.DescribeNode, target.nodeID, request, deadline)
	} else {
		answer, err = router.CallAddress(c.Router, control.DescribeNode, target.address, request, deadline)
	}
	if status := kv.GetStatus(err); err == nil || status == kv.StatusRetry || status == kv.StatusUnknown {
		return answer, nil
	}
	return answer, fmt.Errorf("the node at %s runs, but refuses the command: %w", target.address, err)
}

// classifyNodes makes survivors and lost a division of the members of state.
func (s *survey) classifyNodes() {
	s.survivors, s.lost = nil, nil
	for _, node := range s.state.Nodes {
		switch {
		case node.State == system.NodeDecommissioned:
		case s.hasAnswered[node.ID]:
			s.survivors = append(s.survivors, node.ID)
		default:
			s.lost = append(s.lost, node.ID)
		}
	}
}
