package directory

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestIndexedSearchEqualsLinearSearch(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 2)), New()
	drawKey := func() keyspace.Key {
		key := strings.Repeat("m", 7*random.IntN(3))
		for range random.IntN(5) {
			key += string("\x00az"[random.IntN(3)])
		}
		return keyspace.Key(key)
	}
	for step := 1; step <= 2000; step++ {
		route := newRoute(keyspace.RangeID(step), drawKey(), drawKey(), keyspace.Epoch(step))
		if routes := d.AppendAll(nil); len(routes) > 0 && step%2 == 0 {
			route = *routes[random.IntN(len(routes))]
			route.Leader, route.Term = keyspace.NodeID(step), keyspace.Term(step)
		}
		d.Update(route)
		routes := d.AppendAll(nil)
		for range 20 {
			key := drawKey()
			var expected *kv.Route
			if index := slices.IndexFunc(routes, func(r *kv.Route) bool { return r.Descriptor.Span.ContainsKey(key) }); index >= 0 {
				expected = routes[index]
			}
			if actual := d.Find([]byte(key)); actual != expected {
				t.Fatalf("step %d: key %q has route %+v, expected %+v", step, key, actual, expected)
			}
		}
		if d.index.Load() == nil {
			t.Fatalf("step %d: no index after 20 searches", step)
		}
	}
}
