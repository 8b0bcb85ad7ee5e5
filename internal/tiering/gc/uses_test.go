package gc

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestNodesLearnOnlyOfObjectsThatTheirRangesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	shared, private, unreferenced := manifest.NewObjectID(1, random), manifest.NewObjectID(1, random), manifest.NewObjectID(1, random)
	index := useIndex{holders: []holder{{nodeIDs: []keyspace.NodeID{1, 2}}, {nodeIDs: []keyspace.NodeID{2, 3}}, {nodeIDs: []keyspace.NodeID{4}}}}
	store := useStore{segmentLength: math.MaxInt}
	for holderIndex, uses := range [][]objectUse{{{Object: shared}, {Object: private}, {Object: shared, IsPartlyErased: true}}, {{Object: shared}}} {
		for _, use := range uses {
			store.addUse(use, holderIndex)
		}
	}
	for _, shard := range store.shards {
		index.rewritable = appendDecodedUses(index.rewritable, shard)
	}
	index.rewritable.sortUses()
	expected := map[keyspace.NodeID][]manifest.ObjectID{1: {shared, private}, 2: {shared, private}, 3: {shared}, 4: nil}
	if groups := index.groupByNode([]manifest.ObjectID{shared, unreferenced, private}); !reflect.DeepEqual(groups, expected) {
		t.Fatalf("the groups are %v, expected %v", groups, expected)
	}
}
