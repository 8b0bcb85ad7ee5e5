package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

// maxRaiseEpochsInterval bounds the backoff while a range that must raise its epoch has no majority.
const maxRaiseEpochsInterval = 4 * time.Second

// lostRoutesPrefix begins the checkpoint key of a lostRoutes that is not replaced yet. The group ID of one lost range follows.
const lostRoutesPrefix = "lost-routes-"

// lostRoutes describes the routes of a lost split, which may have reached every directory. Only higher epochs replace them.
type lostRoutes struct {
	Span     keyspace.Span  `cbor:"1,keyasint"`
	MaxEpoch keyspace.Epoch `cbor:"2,keyasint"`
	// key is the checkpoint key. It is not encoded.
	key string
}

// raiseEpochsMethod is a node method, since the lost routes keep a range method from reaching its range.
var raiseEpochsMethod = kv.NewCommand[lostRoutes, kv.Empty](
	"node.raise_epochs", kv.ForNodes, kv.AuditName, kv.FenceByField("MaxEpoch"), kv.MetadataMemory)

// addRange adds the route of a lost range that starts inside or after Span, and returns the change that stores the result.
func (l *lostRoutes) addRange(state *rangestate.State) checkpoint.Change {
	if l.key == "" {
		l.key = fmt.Sprintf("%s%d", lostRoutesPrefix, state.Lineage.GetGroupID())
	}
	l.MaxEpoch = max(l.MaxEpoch, state.Descriptor.Epoch)
	if span := state.Descriptor.Span; !l.Span.ContainsSpan(span) {
		l.Span.End = span.End
	}
	return checkpoint.Change{Key: l.key, Value: codec.Marshal(l)}
}

// loadLostRoutes returns the arguments of the replaceLostRoutes calls that an earlier process did not finish.
func loadLostRoutes(records map[string][]byte) (loaded []lostRoutes, _ error) {
	for key, value := range records {
		if !strings.HasPrefix(key, lostRoutesPrefix) {
			continue
		}
		routes := lostRoutes{key: key}
		if err := codec.Unmarshal(value, &routes); err != nil {
			return nil, fmt.Errorf("checkpoint record %q: %w", key, err)
		}
		loaded = append(loaded, routes)
	}
	slices.SortFunc(loaded, func(a, b lostRoutes) int { return strings.Compare(a.key, b.key) })
	return loaded, nil
}

// replaceLostRoutes calls all nodes until the local directory has a route above routes.MaxEpoch for each key of routes.Span.
func (m *Manager) replaceLostRoutes(routes lostRoutes) {
	for interval := m.Tuning.TickInterval; !m.areRoutesReplaced(routes); interval = min(2*interval, maxRaiseEpochsInterval) {
		nodes := m.System.GetSystemState().Nodes
		_ = sched.RunParallel(m.Scheduler, len(nodes), maxOwnerQueryCount, func(index int) error {
			// The next round repeats a failed call.
			_, _ = router.CallNode(m.Router, raiseEpochsMethod, nodes[index].ID, routes, m.getDeadline(stepTimeout))
			return nil
		})
		m.Scheduler.Sleep(interval)
	}
	m.commitCheckpoints(nil, checkpoint.Change{Key: routes.key})
}

func (m *Manager) areRoutesReplaced(routes lostRoutes) bool {
	var replacedSpans []keyspace.Span
	for _, route := range m.Directory.List(routes.Span) {
		if route.Descriptor.Epoch > routes.MaxEpoch {
			replacedSpans = append(replacedSpans, route.Descriptor.Span)
		}
	}
	return len(routes.Span.ListGaps(replacedSpans)) == 0
}

// raiseEpochs proposes RaiseEpoch in the ranges that this node leads and that routes can hide. It does not wait for the commits.
func (m *Manager) raiseEpochs(routes lostRoutes) (kv.Empty, error) {
	for _, s := range m.spans.listOverlapping(routes.Span, nil) {
		if state, err := s.getLeaderState(); err == nil && state.Descriptor.Epoch <= routes.MaxEpoch && !state.HasMerge() {
			m.Propose(s.rangeID, &rangestate.Command{RaiseEpoch: &rangestate.RaiseEpoch{Epoch: routes.MaxEpoch + 1}})
		}
	}
	return kv.Empty{}, nil
}
