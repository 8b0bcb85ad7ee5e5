package gc

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
)

func TestNodesLearnOnlyOfObjectsThatTheirRangesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	shared, private, unreferenced := manifest.NewObjectID(1, random), manifest.NewObjectID(1, random), manifest.NewObjectID(1, random)
	var index useIndex
	index.addRange(holder{nodeIDs: []keyspace.NodeID{1, 2}}, []objectUse{{Object: shared}, {Object: private}, {Object: shared, IsPartlyErased: true}})
	index.addRange(holder{nodeIDs: []keyspace.NodeID{2, 3}}, []objectUse{{Object: shared}})
	index.addRange(holder{nodeIDs: []keyspace.NodeID{4}}, nil)
	index.sortUses()
	expected := map[keyspace.NodeID][]manifest.ObjectID{1: {shared, private}, 2: {shared, private}, 3: {shared}, 4: nil}
	if groups := index.groupByNode([]manifest.ObjectID{shared, unreferenced, private}); !reflect.DeepEqual(groups, expected) {
		t.Fatalf("the groups are %v, expected %v", groups, expected)
	}
}
