package nodetest

import (
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Contents maps keys to values.
type Contents map[string]string

// CopyExpected returns the contents that the cluster should have now.
func (c *Cluster) CopyExpected() Contents { return maps.Clone(c.expected) }

// RevertExpected makes RequireContents expect earlier contents inside span.
func (c *Cluster) RevertExpected(span keyspace.Span, earlier Contents) {
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(c.expected)), slices.Sorted(maps.Keys(earlier))) {
		if !span.ContainsKey(keyspace.Key(key)) {
			continue
		}
		if value, isPresent := earlier[key]; isPresent {
			c.expected[key] = value
		} else {
			delete(c.expected, key)
			c.deletedKeys = append(c.deletedKeys, key)
		}
	}
}

// ReadSystemState returns the system state, linearizably.
func (c *Cluster) ReadSystemState() *system.State {
	c.t.Helper()
	state, err := admin.GetSystemState(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	return state
}

// StartEmptyCluster starts another cluster of the same size on the same bucket, with default settings.
func (c *Cluster) StartEmptyCluster(addressPrefix string) *Cluster {
	c.t.Helper()
	added := *c
	added.Nodes, added.expected, added.deletedKeys = nil, Contents{}, nil
	for _, member := range c.Nodes {
		added.Nodes = append(added.Nodes, &Member{Address: addressPrefix + member.Address, Disk: vfs.NewMemory(c.Process)})
	}
	for _, member := range added.Nodes {
		added.StartNode(member)
	}
	added.Router = added.NewRouter()
	values := settings.GetDefaults()
	values.Replicas = min(values.Replicas, len(added.Nodes))
	_, err := admin.InitializeAtVersion(added.Router, added.Nodes[0].Address, values, c.options.ClusterVersion, c.GetDeadline())
	c.RequireNoError(err)
	c.RequireNoError(admin.WaitUntilReady(added.Router, len(added.Nodes), c.GetDeadline()))
	return &added
}

// DisconnectNode makes a node unreachable until reconnect is called. PauseNode alone leaves its handshakes answered.
func (c *Cluster) DisconnectNode(member *Member) (reconnect func()) {
	delete(c.membersByAddress, member.Address)
	for _, stream := range member.streams {
		stream.Close()
	}
	return func() { c.membersByAddress[member.Address] = member }
}
