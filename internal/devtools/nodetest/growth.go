package nodetest

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// AddNode starts a new node on an empty disk. It does not wait for the join.
func (c *Cluster) AddNode() *Member {
	member := &Member{Address: fmt.Sprintf("node%d:7401", len(c.Nodes)+1), Disk: vfs.NewMemory(c.Process)}
	c.Nodes = append(c.Nodes, member)
	c.StartNode(member)
	return member
}
