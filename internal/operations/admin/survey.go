package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// memberTimeout bounds the wait for any member of a cluster to answer.
	memberTimeout = 10 * time.Second
	// overloadedNodeTimeout replaces nodeTimeout in a second request to a node that its peers know to be overloaded, not down.
	overloadedNodeTimeout = 6 * time.Second
)

// RangeInfo describes a range as its leader sees it. If no leader answered, Leader is zero and Stats comes from another replica, if any.
type RangeInfo struct {
	Descriptor keyspace.Descriptor
	Leader     keyspace.NodeID
	Stats      placement.RangeStats
	// HasExactHotBytes also covers Stats.PendingBytes. A split halves the sizes of tables, wherever its boundary is.
	HasExactHotBytes, HasExactColdBytes bool
	// backlogInflow is the growth of Stats.PendingBytes per second, or nil if it is unknown.
	backlogInflow *float64
	hasOpenImport bool
}

// ListVoters returns the sorted nodes that hold the range. During a move, these are the old nodes until the new ones have become voters.
func (i *RangeInfo) ListVoters() []keyspace.NodeID {
	var nodeIDs []keyspace.NodeID
	for _, replica := range i.Descriptor.Replicas {
		if replica.Role == keyspace.RoleVoter || replica.Role == keyspace.RoleOutgoing {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// survey holds the answers of the nodes themselves, so it is current and needs no quorum.
type survey struct {
	state *system.State
	// descriptions lacks the nodes that did not answer.
	descriptions map[keyspace.NodeID]*control.NodeDescription
	routes       *directory.Directory
	// newRoutes wait for listRanges. Inserting each node's routes between those of the others would take quadratic time.
	newRoutes []kv.Route
	reports   map[keyspace.RangeID]*control.RangeReport
}

type nodeAnswer struct {
	nodeID      keyspace.NodeID
	description control.NodeDescription
	err         error
}

// surveyNodes asks every member, including those that only another member knows of, for its ranges in span.
// It stops waiting for the remaining nodes once isSufficient, which may be nil, returns true.
func surveyNodes(r *router.Router, span keyspace.Span, deadline time.Time, isSufficient func(*survey) bool) (*survey, error) {
	first, err := router.CallNode(r, control.DescribeNode, 0, control.DescribeNodeRequest{}, limitDeadline(r, deadline, memberTimeout))
	if kv.GetStatus(err) == kv.StatusDenied {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("no member of an initialized cluster answers: %w", err)
	}
	s := &survey{
		state: first.State, routes: directory.New(),
		descriptions: map[keyspace.NodeID]*control.NodeDescription{}, reports: map[keyspace.RangeID]*control.RangeReport{},
	}
	answers := sched.NewQueue[nodeAnswer](r.GetScheduler())
	timeouts, hasFailed := map[keyspace.NodeID]time.Duration{}, map[keyspace.NodeID]bool{}
	for pendingCount := 0; ; {
		request := control.DescribeNodeRequest{Span: &span, SystemVersion: s.state.Version, IsPaged: true}
		for _, node := range s.state.Nodes {
			timeout := nodeTimeout
			if hasFailed[node.ID] && s.isOverloaded(node.ID) {
				timeout = overloadedNodeTimeout
			}
			if node.HasAddress() && timeouts[node.ID] < timeout {
				timeouts[node.ID] = timeout
				pendingCount++
				r.GetScheduler().Go(func() {
					description, err := describeNode(r, node.ID, request, timeout, deadline)
					answers.Push(nodeAnswer{nodeID: node.ID, description: description, err: err})
				})
			}
		}
		if pendingCount == 0 || isSufficient != nil && isSufficient(s) {
			return s, nil
		}
		for _, answer := range answers.TakeAll(nil, time.Time{}) {
			if pendingCount--; answer.err == nil {
				s.addDescription(answer.nodeID, &answer.description)
			} else {
				hasFailed[answer.nodeID] = true
			}
		}
	}
}

func (s *survey) isOverloaded(nodeID keyspace.NodeID) bool {
	return slices.ContainsFunc(s.state.Nodes, func(witness system.Node) bool {
		return s.descriptions[witness.ID] != nil && slices.Contains(s.descriptions[witness.ID].Load.OverloadedPeers, nodeID)
	})
}

// describeNode joins the pages of a node's description.
func describeNode(r *router.Router, nodeID keyspace.NodeID, request control.DescribeNodeRequest, timeout time.Duration, deadline time.Time) (control.NodeDescription, error) {
	var joined control.NodeDescription
	for {
		page, err := router.CallNode(r, control.DescribeNode, nodeID, request, limitDeadline(r, deadline, timeout))
		page.Ranges, page.HasUnreadableKeys = append(joined.Ranges, page.Ranges...), joined.HasUnreadableKeys || page.HasUnreadableKeys
		if joined = page; err != nil || page.NextKey == "" {
			return joined, err
		}
		request.Span = &keyspace.Span{Start: page.NextKey, End: request.Span.End}
	}
}

func (s *survey) addDescription(nodeID keyspace.NodeID, description *control.NodeDescription) {
	s.descriptions[nodeID] = description
	if description.State != nil && description.State.Version > s.state.Version {
		s.state = description.State
	}
	for i := range description.Ranges {
		report := &description.Ranges[i]
		s.newRoutes = append(s.newRoutes, report.Route)
		if known := s.reports[report.Route.Descriptor.ID]; known == nil || report.Route.Leader != 0 && (known.Route.Leader == 0 || report.Route.Term > known.Route.Term) {
			s.reports[report.Route.Descriptor.ID] = report
		}
	}
}

func (s *survey) mergeNewRoutes() {
	slices.SortFunc(s.newRoutes, func(a, b kv.Route) int { return cmp.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start) })
	s.routes.UpdateAll(s.newRoutes)
	s.newRoutes = nil
}

// listRanges returns the reported ranges that overlap span, in key order.
func (s *survey) listRanges(span keyspace.Span) []RangeInfo {
	s.mergeNewRoutes()
	routes := s.routes.List(span)
	ranges := make([]RangeInfo, len(routes))
	for i, route := range routes {
		report := s.reports[route.Descriptor.ID]
		ranges[i] = RangeInfo{
			Descriptor: route.Descriptor, Leader: report.Route.Leader, Stats: report.Stats,
			HasExactHotBytes: report.HasExactHotBytes, HasExactColdBytes: report.HasExactColdBytes,
			backlogInflow: report.BacklogInflow, hasOpenImport: report.HasOpenImport,
		}
	}
	return ranges
}

// findGap returns the first key of span that none of the ordered ranges contains.
func findGap(ranges []RangeInfo, span keyspace.Span) (keyspace.Key, bool) {
	next := span.Start
	for _, info := range ranges {
		if !info.Descriptor.Span.ContainsKey(next) {
			break
		}
		if next = info.Descriptor.Span.End; next == "" || span.End != "" && next >= span.End {
			return "", false
		}
	}
	return next, true
}

// isFullyLed reports whether a leader has answered for every key of span.
func (s *survey) isFullyLed(span keyspace.Span) bool {
	ranges := s.listRanges(span)
	for _, info := range ranges {
		if info.Leader == 0 {
			return false
		}
	}
	_, hasGap := findGap(ranges, span)
	return !hasGap
}

// surveyRanges repeats a survey for a short while if it catches a range in an election, split or merge.
func surveyRanges(r *router.Router, span keyspace.Span, deadline time.Time, isSufficient func(*survey) bool) (*survey, error) {
	for retryDeadline := limitDeadline(r, deadline, nodeTimeout); ; r.GetScheduler().Sleep(pollInterval) {
		s, err := surveyNodes(r, span, deadline, isSufficient)
		if err != nil || s.isFullyLed(span) || r.GetScheduler().Now().Add(2*pollInterval).After(retryDeadline) {
			return s, err
		}
	}
}
