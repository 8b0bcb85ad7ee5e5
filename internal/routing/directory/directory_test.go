package directory

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func newRoute(id keyspace.RangeID, start, end keyspace.Key, epoch keyspace.Epoch) kv.Route {
	return kv.Route{Descriptor: keyspace.Descriptor{ID: id, Span: keyspace.Span{Start: start, End: end}, Epoch: epoch}}
}

// generateHistory returns the routes after random splits, merges, moves and elections, and every route that existed.
func generateHistory(random *rand.Rand) (current, history []kv.Route) {
	current = []kv.Route{newRoute(2, keyspace.MinKey, "", 1)}
	for step := range 60 {
		history = append(history, current...)
		index := random.IntN(len(current))
		route := &current[index]
		key := keyspace.Key(fmt.Sprintf("%02d", random.IntN(100)))
		switch action := random.IntN(6); {
		case action <= 2 && route.Descriptor.Span.ContainsKey(key) && key != route.Descriptor.Span.Start:
			route.Descriptor.Epoch++
			child := newRoute(keyspace.RangeID(3+step), key, route.Descriptor.Span.End, route.Descriptor.Epoch)
			route.Descriptor.Span.End = key
			current = slices.Insert(current, index+1, child)
		case action == 3 && index+1 < len(current):
			right := current[index+1].Descriptor
			route.Descriptor.Span.End, route.Descriptor.Epoch = right.Span.End, max(route.Descriptor.Epoch, right.Epoch)+1
			current = slices.Delete(current, index+1, index+2)
		case action == 4:
			route.Descriptor.ConfigVersion++
		default:
			route.Term, route.Leader = route.Term+1, 0
			history = append(history, *route)
			route.Leader = keyspace.NodeID(random.IntN(5) + 1)
		}
	}
	return current, append(history, current...)
}

func TestUpdatesConvergeInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, history := generateHistory(random)
		random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		source, follower := New(), New()
		var version Version
		for i, route := range history {
			source.Update(route)
			if random.IntN(20) == 0 || i == len(history)-1 {
				var changes []kv.Route
				changes, version = source.ListChanges(version, "", math.MaxInt)
				for _, change := range changes {
					follower.Update(change)
				}
			}
		}
		for _, directory := range []*Directory{source, follower} {
			if actual := directory.List(keyspace.Span{}); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: routes are %+v, expected %+v", seed, actual, expected)
			}
		}
		if slices.ContainsFunc(history, source.Update) || source.GetVersion() != version {
			t.Fatalf("seed %d: a repeated route changed the directory", seed)
		}
	}
}

func TestLookupsRespectBoundsAndGaps(t *testing.T) {
	directory := New()
	for _, route := range []kv.Route{newRoute(1, "", keyspace.MinKey, 1), newRoute(2, "b", "d", 1), newRoute(3, "d", "f", 1), newRoute(4, "x", "", 1)} {
		directory.Update(route)
	}
	getID := func(route *kv.Route) keyspace.RangeID {
		if route == nil {
			return 0
		}
		return route.Descriptor.ID
	}
	for key, expected := range map[string]keyspace.RangeID{"": 1, "a": 0, "b": 2, "cz": 2, "d": 3, "f": 0, "x": 4, "\xff": 4} {
		if actual := getID(directory.FindForRequest(&kv.Request{Kind: kv.KindGet, Key: []byte(key)})); actual != expected {
			t.Errorf("key %q is in range %d, expected %d", key, actual, expected)
		}
	}
	for end, expected := range map[string]keyspace.RangeID{"": 4, "b": 0, "d": 2, "d\x00": 3, "f": 3, "x": 0} {
		if actual := getID(directory.FindForRequest(&kv.Request{Kind: kv.KindScan, IsReverse: true, End: []byte(end)})); actual != expected {
			t.Errorf("a reverse scan from %q starts in range %d, expected %d", end, actual, expected)
		}
	}
	for span, expected := range map[keyspace.Span]int{{Start: "c", End: "d"}: 1, {Start: "c", End: "e"}: 2, {Start: "f", End: "x"}: 0, {Start: "c", End: "c"}: 0} {
		if actual := len(directory.List(span)); actual != expected {
			t.Errorf("%d routes overlap %s, expected %d", actual, span, expected)
		}
	}
}

func TestFindOrdersKeysThatShareAPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateKey := func() keyspace.Key {
		key := make([]byte, random.IntN(20)+1)
		key[random.IntN(len(key))] = []byte{0, 1, 0xff}[random.IntN(3)]
		return keyspace.Key(key)
	}
	bounds := make([]keyspace.Key, 200)
	for i := range bounds {
		bounds[i] = generateKey()
	}
	slices.Sort(bounds)
	directory := New()
	for i, end := range bounds[1:] {
		directory.Update(newRoute(keyspace.RangeID(i+1), bounds[i], end, 1))
	}
	for range 2000 {
		key := generateKey()
		route := directory.Find([]byte(key))
		if isCovered := key >= bounds[0] && key < bounds[len(bounds)-1]; isCovered != (route != nil) || isCovered && !route.Descriptor.Span.ContainsKey(key) {
			t.Fatalf("key %q has route %+v", key, route)
		}
	}
}

func TestTermWithoutLeaderDoesNotOutrankLeader(t *testing.T) {
	directory, route := New(), newRoute(2, keyspace.MinKey, "", 1)
	for _, offered := range []kv.Route{{Term: 9}, {Term: 7, Leader: 1}, {Term: 10}} {
		offered.Descriptor = route.Descriptor
		directory.Update(offered)
	}
	if actual := directory.Find([]byte("key")); actual.Leader != 1 || actual.Term != 7 {
		t.Errorf("the route has leader %d in term %d, expected leader 1 in term 7", actual.Leader, actual.Term)
	}
}

func TestUpdateAllEqualsSingleUpdates(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		_, history := generateHistory(random)
		random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		expected, actual := New(), New()
		for batch := range slices.Chunk(history, 4*minRebuildCount) {
			actual.UpdateAll(batch)
			for _, route := range batch {
				expected.Update(route)
			}
			if !reflect.DeepEqual(actual.List(keyspace.Span{}), expected.List(keyspace.Span{})) {
				t.Fatalf("seed %d: routes are %+v, expected %+v", seed, actual.List(keyspace.Span{}), expected.List(keyspace.Span{}))
			}
		}
	}
}
