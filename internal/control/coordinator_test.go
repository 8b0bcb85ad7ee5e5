package control

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/directory"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
)

func newRoute(index int, term keyspace.Term) kv.Route {
	span := keyspace.Span{Start: keyspace.Key(fmt.Sprintf("%06d", index)), End: keyspace.Key(fmt.Sprintf("%06d", index+1))}
	return kv.Route{Descriptor: keyspace.Descriptor{ID: keyspace.RangeID(index + 2), Span: span}, Leader: 1, Term: term}
}

func newTestCoordinator(routeCount int) *coordinator {
	c := &coordinator{service: &service{Services: &nodeapi.Services{Directory: directory.New()}}, term: 7}
	for index := range routeCount {
		c.Directory.Update(newRoute(index, 1))
	}
	return c
}

func TestRoutePagesMissNoChange(t *testing.T) {
	c, received := newTestCoordinator(2*maxRoutePageSize+1), directory.New()
	var cursor routeCursor
	for page := range 4 {
		var routes []kv.Route
		routes, cursor = c.listRouteChanges(cursor, false)
		for _, route := range routes {
			received.Update(route)
		}
		if page == 0 {
			c.Directory.Update(newRoute(0, 2))
		}
	}
	if routes, _ := c.listRouteChanges(cursor, true); len(routes) != 0 || !reflect.DeepEqual(received.List(keyspace.Span{}), c.Directory.List(keyspace.Span{})) {
		t.Fatalf("after three pages and one delta the directories differ, or %d routes remain", len(routes))
	}
}

func TestNewCoordinatorSendsCurrentNodesOnlyRecentRoutes(t *testing.T) {
	c := newTestCoordinator(100)
	c.sharedVersion = c.Directory.GetVersion()
	c.Directory.Update(newRoute(5, 2))
	previous := routeCursor{Term: c.term - 1, Version: 1000}
	recent, _ := c.listRouteChanges(previous, true)
	all, _ := c.listRouteChanges(previous, false)
	if len(recent) != 1 || len(all) != 100 {
		t.Fatalf("a current node got %d routes and a stale one %d, expected 1 and 100", len(recent), len(all))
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
