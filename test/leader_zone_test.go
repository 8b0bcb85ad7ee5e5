package test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/zoneplan"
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

func TestDelayedLeaderZoneDoesNotUndoClear(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 1, nodeArguments: []string{"--zone", "a"}})
	callRange := func(method kv.Method[zoneplan.Request, zoneplan.Range], request zoneplan.Request) zoneplan.Range {
		described, err := router.CallRange(c.GetRouter(), method, "key", request, getDeadline())
		requireNoError(t, err)
		return described
	}
	delayed := zoneplan.Request{Span: keyspace.UserSpan, Zone: "a"}
	delayed.NextVersion = callRange(zoneplan.DescribeMethod, delayed).NextVersion
	requireNoError(t, c.client.ClearLeaderZones(newOperationContext(t), nil))
	c.runCommand("range", "split", "j")
	if zone := callRange(zoneplan.SetMethod, delayed).LeaderZone; zone != "" {
		t.Errorf("the delayed attempt has set the leader zone %q, expected none", zone)
	}
	_, err := c.client.PlanPartitions(newOperationContext(t), nil, 1, "a")
	if zone := callRange(zoneplan.DescribeMethod, delayed).LeaderZone; err != nil || zone != "a" {
		t.Errorf("a later plan gave the error %v and the leader zone %q, expected a", err, zone)
	}
}
