package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

func TestNodeCannotJoinAtAddressOfAnotherProcess(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		paused := c.Nodes[2]
		c.PauseNode(paused)
		var newcomers []*nodetest.Member
		for _, address := range []string{c.Nodes[0].Address, c.Nodes[1].Address, paused.Address, "mistyped:7401"} {
			newcomer := &nodetest.Member{
				Address: "new-" + address, AdvertisedAddress: address,
				Disk: vfs.NewMemory(c.Process), IsStopAllowed: true,
			}
			c.StartNode(newcomer)
			newcomers = append(newcomers, newcomer)
		}
		c.Sleep(20 * time.Second)
		c.ResumeNode(paused)
		c.Sleep(30 * time.Second)
		for _, newcomer := range newcomers[:3] {
			if err := newcomer.StopError; err == nil || !strings.Contains(err.Error(), "belongs to running node") {
				t.Errorf("the node with address %s has stop error %v", newcomer.AdvertisedAddress, err)
			}
		}
		if status := c.GetStatus(); status.State.NextNodeID != 4 || status.GetHealth() != admin.HealthOK {
			t.Errorf("the cluster is %s with members %+v, expected the first three",
				status.GetHealth(), status.State.Nodes)
		}
	})
}

func TestStartMarksDataDirectoryOfVersion1(t *testing.T) {
	nodetest.Run(t, nodetest.Options{ClusterVersion: version.PreviousCluster}, func(c *nodetest.Cluster) {
		member := c.Nodes[0]
		resetFormatVersion := func() (previous any) {
			c.KillNode(member)
			process := c.GetSimulation().NewProcess("editor")
			defer process.Kill()
			options := checkpoint.Options{FS: member.Disk, Directory: "checkpoints", Scheduler: process}
			store, records, err := checkpoint.Open(options)
			c.RequireNoError(err)
			var identity map[int]any
			c.RequireNoError(codec.Unmarshal(records["identity"], &identity))
			previous, identity[1] = identity[1], 1
			c.RequireNoError(store.Commit([]checkpoint.Change{{Key: "identity", Value: codec.Marshal(identity)}}))
			return previous
		}
		resetFormatVersion()
		c.StartNode(member)
		if stored := resetFormatVersion(); stored != uint64(version.PreviousCluster) {
			t.Errorf("the data directory has version %v, expected %d", stored, version.PreviousCluster)
		}
	})
}
