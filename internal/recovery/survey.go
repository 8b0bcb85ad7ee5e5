package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/control"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/system"
)

// silenceTimeout is how long a node must fail to answer before it counts as lost. No deadline shortens it.
const silenceTimeout = 5 * time.Second

var listReplicas = kv.Method[listRequest, nodeReplicas]{Name: "recovery.list_replicas", IsReadOnly: true}

var errNoSurvivor = errors.New("no node that answers is a member any more; use `tierkv recover cluster`")

// nodeSet is sorted.
type nodeSet []keyspace.NodeID

func (s nodeSet) containsNode(id keyspace.NodeID) bool {
	_, isFound := slices.BinarySearch(s, id)
	return isFound
}

func (s nodeSet) hasQuorum(descriptor *keyspace.Descriptor) bool {
	return descriptor.HasQuorum(func(member keyspace.Replica) bool { return s.containsNode(member.NodeID) })
}

type listRequest struct {
	Survivors nodeSet       `cbor:"1,keyasint"`
	Span      keyspace.Span `cbor:"2,keyasint"`
}

// knownReplica is a descriptor that a surviving node has applied or cached.
type knownReplica struct {
	Descriptor keyspace.Descriptor `cbor:"1,keyasint"`
	// NodeID is zero for a cached route, which has no data.
	NodeID keyspace.NodeID `cbor:"2,keyasint,omitempty"`
	// LogEnd is set only if the survivors are no quorum of Descriptor.
	LogEnd  consensus.Position `cbor:"3,keyasint,omitzero"`
	GCEpoch keyspace.GCEpoch   `cbor:"4,keyasint,omitempty"`
}

type nodeReplicas struct {
	Replicas []knownReplica `cbor:"1,keyasint"`
}

func (s *service) serveListReplicas(request listRequest) (response nodeReplicas, _ error) {
	if s.Host.GetNodeLoad().IsUnconfirmed {
		return response, fmt.Errorf("its disk is not confirmed; run `tierkv node confirm-disk %d` first", s.NodeID)
	}
	for _, status := range s.Host.ListReplicas() {
		if !status.State.Descriptor.Span.Overlaps(request.Span) {
			continue
		}
		known := knownReplica{Descriptor: status.State.Descriptor, NodeID: s.NodeID, GCEpoch: status.State.GCEpoch}
		if !request.Survivors.hasQuorum(&known.Descriptor) {
			if status.IsLeader || status.Leader != 0 && !request.Survivors.containsNode(status.Leader) {
				return response, fmt.Errorf("range %d has a leader, so some of the nodes %v run although this command "+
					"cannot reach them", known.Descriptor.ID, known.Descriptor.ListNodes())
			}
			known.LogEnd = s.findLogEnd(known.Descriptor.ID)
		}
		response.Replicas = append(response.Replicas, known)
	}
	for _, route := range s.Directory.List(request.Span) {
		if !request.Survivors.hasQuorum(&route.Descriptor) {
			response.Replicas = append(response.Replicas, knownReplica{Descriptor: route.Descriptor})
		}
	}
	return response, nil
}

func (s *service) findLogEnd(rangeID keyspace.RangeID) consensus.Position {
	capture, isFound := s.options.Replicas.CaptureReplica(rangeID)
	if isFound {
		capture.View.Release()
	}
	if entries := capture.Checkpoint.Entries; len(entries) > 0 {
		return consensus.Position{Index: entries[len(entries)-1].Index, Term: entries[len(entries)-1].Term}
	}
	return capture.Checkpoint.Applied
}

// survey is what the nodes that answer know. It needs no quorum.
type survey struct {
	// state is the newest that any of them has.
	state           *system.State
	survivors, lost nodeSet
	replicas        []knownReplica
}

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

// findSurvivors asks every member, including those that only another member knows of.
func (c Client) findSurvivors() (*survey, error) {
	c.reportWait("each node has %s to answer before it counts as lost", silenceTimeout)
	first, err := c.findAnyState()
	if err != nil {
		return nil, err
	}
	s, scheduler, hasAnswered := &survey{state: first}, c.Router.GetScheduler(), map[keyspace.NodeID]bool{}
	for {
		nodes := slices.DeleteFunc(slices.Clone(s.state.Nodes), func(node system.Node) bool {
			_, isAsked := hasAnswered[node.ID]
			return isAsked || !node.HasAddress()
		})
		if len(nodes) == 0 {
			break
		}
		states, deadline := make([]*system.State, len(nodes)), scheduler.Now().Add(silenceTimeout)
		_ = sched.RunParallel(scheduler, len(nodes), len(nodes), func(i int) error {
			answer, err := router.CallNode(c.Router, control.DescribeNode, nodes[i].ID, control.DescribeNodeRequest{}, deadline)
			states[i] = answer.State
			return err
		})
		for i, state := range states {
			if hasAnswered[nodes[i].ID] = state != nil; state != nil && state.Version > s.state.Version {
				s.state = state
			}
		}
	}
	maps.DeleteFunc(hasAnswered, func(_ keyspace.NodeID, hasAnswered bool) bool { return !hasAnswered })
	s.survivors = slices.Sorted(maps.Keys(hasAnswered))
	if s.classifyNodes(); len(s.survivors) == 0 {
		return nil, errNoSurvivor
	}
	return s, c.collectReplicas(s, keyspace.Span{})
}

// classifyNodes makes survivors and lost a division of the members of state.
func (s *survey) classifyNodes() {
	answered := s.survivors
	s.survivors, s.lost = nil, nil
	for _, node := range s.state.Nodes {
		if answered.containsNode(node.ID) && node.HasAddress() {
			s.survivors = append(s.survivors, node.ID)
		} else if node.State != system.NodeDecommissioned {
			s.lost = append(s.lost, node.ID)
		}
	}
}

func (c Client) collectReplicas(s *survey, span keyspace.Span) error {
	request := listRequest{Survivors: s.survivors, Span: span}
	lists := make([][]knownReplica, len(s.survivors))
	err := c.runUntilError(len(lists), func(index int) error {
		response, err := router.CallNode(c.Router, listReplicas, s.survivors[index], request, c.Deadline)
		if lists[index] = response.Replicas; err != nil {
			return fmt.Errorf("list the replicas of node %d: %w", s.survivors[index], err)
		}
		return nil
	})
	s.replicas = slices.Concat(lists...)
	return err
}
