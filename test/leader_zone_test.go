package test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestPartitionsKeepTheirLeadersInTheirZones(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{"auto_split=false"}})
	zones := []string{"zone-0", "zone-1", "zone-2"}
	for index, node := range c.Nodes {
		node.Stop()
		node.Command = append(node.Command, "--zone", zones[index])
		c.restartNodes(node)
	}
	c.splitLoadKeys(12)
	dataClient, err := client.Connect(t.Context(), client.Config{Endpoints: c.GetEndpoints()})
	requireNoError(t, err)
	defer dataClient.Close()
	if _, err := dataClient.PlanPartitions(t.Context(), nil, 2, "zone-0", "absent"); !errors.Is(err, client.ErrInvalidArgument) {
		t.Fatalf("a plan with an unknown zone returned %v", err)
	}
	var partitions client.PartitionMap
	waitUntil(t, func() (err error) {
		partitions, err = dataClient.PlanPartitions(t.Context(), nil, 4, zones[:2]...)
		return err
	})
	checkLeaders := func() error {
		ranges, err := admin.ListRanges(c.GetRouter(), getDeadline())
		requireNoError(t, err)
		for _, info := range ranges {
			partition := partitions.FindPartition([]byte(info.Descriptor.Span.Start))
			if expected := c.Nodes[partition%2].ID; info.Leader != expected {
				return fmt.Errorf("node %d leads range %d of partition %d, expected node %d", info.Leader, info.Descriptor.ID, partition, expected)
			}
		}
		return nil
	}
	waitUntil(t, checkLeaders)
	repeated, err := dataClient.PlanPartitions(t.Context(), nil, 4, zones[:2]...)
	requireNoError(t, err)
	if !reflect.DeepEqual(partitions, repeated) {
		t.Errorf("the second plan is %v, expected the first, %v", repeated, partitions)
	}

	c.Nodes[0].Kill()
	c.runCommand("range", "split", "zz")
	c.restartNodes(c.Nodes[0])
	waitUntil(t, checkLeaders)

	requireNoError(t, dataClient.ClearLeaderZones(t.Context(), nil))
	waitUntil(t, func() error {
		if checkLeaders() == nil {
			return errors.New("the third node still leads no range")
		}
		return nil
	})
}
