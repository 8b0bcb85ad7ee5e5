package control

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
)

func newRoute(index int, term keyspace.Term) kv.Route {
	span := keyspace.Span{Start: keyspace.Key(fmt.Sprintf("%06d", index)), End: keyspace.Key(fmt.Sprintf("%06d", index+1))}
	return kv.Route{Descriptor: keyspace.Descriptor{ID: keyspace.RangeID(index + 2), Span: span}, Leader: 1, Term: term}
}

func newTestReplicator(routeCount int) *routeReplicator {
	r := newRouteReplicator(&service{Services: &nodeapi.Services{Directory: directory.New(), Scheduler: sched.NewSimulation(1).NewProcess("node")}})
	for index := range routeCount {
		r.Directory.Update(newRoute(index, 1))
	}
	return r
}

func TestRoutePagesMissNoChange(t *testing.T) {
	r, received := newTestReplicator(2*maxRoutePageSize+1), directory.New()
	var response routesResponse
	for page := range 4 {
		response, _ = r.listChanges(routesRequest{Cursor: response.Cursor})
		received.UpdateAll(response.Routes)
		if page == 0 {
			r.Directory.Update(newRoute(0, 2))
		}
	}
	response, _ = r.listChanges(routesRequest{Cursor: response.Cursor, HasRecentRoutes: true})
	if len(response.Routes) != 0 || !reflect.DeepEqual(received.List(keyspace.Span{}), r.Directory.List(keyspace.Span{})) {
		t.Fatalf("after three pages and one delta the directories differ, or %d routes remain", len(response.Routes))
	}
}

func TestNewSourceSendsCurrentNodesOnlyRecentRoutes(t *testing.T) {
	r := newTestReplicator(100)
	r.recordCurrent(r.Scheduler.Now().Add(-2 * recentRoutesAge))
	r.Directory.Update(newRoute(5, 2))
	r.recordCurrent(r.Scheduler.Now())
	previous := routeCursor{StreamID: r.streamID + 1, Version: 1000}
	recent, _ := r.listChanges(routesRequest{Cursor: previous, HasRecentRoutes: true})
	all, _ := r.listChanges(routesRequest{Cursor: previous})
	if len(recent.Routes) != 1 || len(all.Routes) != 100 {
		t.Fatalf("a current node got %d routes and a stale one %d, expected 1 and 100", len(recent.Routes), len(all.Routes))
	}
}

func TestSourceThatCatchesUpBetweenPagesMakesNoNodeCurrent(t *testing.T) {
	source, r := newTestReplicator(maxRoutePageSize+1), newTestReplicator(0)
	for requestCount := 1; requestCount <= 3; requestCount++ {
		response, _ := source.listChanges(routesRequest{Cursor: r.cursor})
		r.advanceCursor(&response, r.Scheduler.Now())
		source.recordCurrent(source.Scheduler.Now())
		if isCurrent := !r.currentAt.IsZero(); isCurrent != (requestCount == 3) {
			t.Fatalf("after request %d the node is current since %s, expected that only after the second batch", requestCount, r.currentAt)
		}
	}
}

func TestRouteSourcesFormShallowTree(t *testing.T) {
	var nodeIDs []keyspace.NodeID
	for id := range keyspace.NodeID(1000) {
		nodeIDs = append(nodeIDs, id+1)
	}
	for _, root := range []keyspace.NodeID{1, 50, 1000} {
		sources, childCounts := selectRouteSources(root, nodeIDs), map[keyspace.NodeID]int{}
		for _, id := range nodeIDs {
			if childCounts[sources[id]]++; childCounts[sources[id]] > 2*routeFanOut+1 {
				t.Fatalf("root %d: node %d is the source of %d nodes", root, sources[id], childCounts[sources[id]])
			}
			if ancestor := sources[sources[sources[id]]]; ancestor != root {
				t.Fatalf("root %d: the third ancestor of node %d is node %d, expected the root", root, id, ancestor)
			}
		}
	}
}

func TestOnlySignificantChangesAreReported(t *testing.T) {
	previous := RangeReport{Route: newRoute(0, 1)}
	previous.Stats.Load, previous.Stats.HotBytes = 1000, 100<<20
	for name, test := range map[string]struct {
		change   func(*RangeReport)
		expected bool
	}{
		"noise":      {func(r *RangeReport) { r.Stats.Load, r.Stats.HotBytes = 1050, 101<<20 }, false},
		"load":       {func(r *RangeReport) { r.Stats.Load = 1200 }, true},
		"size":       {func(r *RangeReport) { r.Stats.HotBytes = 80 << 20 }, true},
		"lag":        {func(r *RangeReport) { r.Stats.LaggingNodes = []keyspace.NodeID{2} }, true},
		"membership": {func(r *RangeReport) { r.Route.Descriptor.ConfigVersion++ }, true},
		"boundary":   {func(r *RangeReport) { r.Route.Descriptor.IsManualBoundary = true }, true},
	} {
		current := previous
		if test.change(&current); hasChanged(&previous, &current) != test.expected {
			t.Errorf("%s: hasChanged = %t, expected %t", name, !test.expected, test.expected)
		}
	}
}
