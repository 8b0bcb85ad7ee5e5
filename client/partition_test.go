package client

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestPartitionsAreEqualAndKeepReplicaSetsTogether(t *testing.T) {
	const setCount, rangeCount, partitionCount = 12, 120, 4
	routes := make([]kv.Route, rangeCount)
	for index := range routes {
		descriptor := &routes[index].Descriptor
		descriptor.Span.Start = keyspace.Key(fmt.Sprintf("\xff%03d", index))
		for position := range 3 {
			nodeID := 1 + index%setCount*3 + (position+index/setCount)%3
			descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{NodeID: keyspace.NodeID(nodeID)})
		}
	}
	encoded, err := json.Marshal(partitionRoutes(routes, partitionCount))
	requireError(t, err, nil)
	var partitions PartitionMap
	requireError(t, json.Unmarshal(encoded, &partitions), nil)
	var nodeIDs [partitionCount][]keyspace.NodeID
	for _, route := range routes {
		start := route.Descriptor.Span.Start
		partition := partitions.FindPartition([]byte(start))
		if inner := partitions.FindPartition([]byte(start + "x")); inner != partition {
			t.Fatalf("the range at %q is in partitions %d and %d", start, partition, inner)
		}
		nodeIDs[partition] = append(nodeIDs[partition], route.Descriptor.ListNodes()...)
	}
	for partition, ids := range nodeIDs {
		nodeCount := len(slices.Compact(slices.Sorted(slices.Values(ids))))
		if len(ids) != 90 || nodeCount != 9 {
			t.Errorf("partition %d has %d replicas on %d nodes, expected 90 on 9", partition, len(ids), nodeCount)
		}
	}
}

func TestPlanPartitionsUsesCurrentRangesOfPrefix(t *testing.T) {
	client, cluster := connectToModel(t)
	cluster.SplitRange("k5", 1)
	partitions, err := client.PlanPartitions(t.Context(), []byte("k"), 2)
	requireError(t, err, nil)
	for key, expected := range map[string]int{"a": 0, "k4": 0, "k5": 1, "z": 1} {
		if actual := partitions.FindPartition([]byte(key)); actual != expected {
			t.Errorf("key %q is in partition %d, expected %d", key, actual, expected)
		}
	}
	for _, partitionCount := range []int{-1, 0, maxPartitionCount + 1} {
		_, err := client.PlanPartitions(t.Context(), nil, partitionCount)
		requireError(t, err, ErrInvalidArgument)
	}
}
