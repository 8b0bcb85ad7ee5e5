package nodetest

import (
	"maps"
	"slices"
)

// CopyOptions says where a copy of a cluster runs. The zero value is at new addresses on the original's network.
type CopyOptions struct {
	// IsIsolated puts the copy on its own network. KeepsAddresses requires it.
	IsIsolated, KeepsAddresses bool
	// HasOwnBucket gives the copy a copy of the bucket.
	HasOwnBucket bool
}

// CopyCluster returns a stopped cluster on crash-consistent copies of all disks. Its nodes may stop by themselves.
func (c *Cluster) CopyCluster(options CopyOptions) *Cluster {
	copied := *c
	copied.Nodes, copied.expected, copied.deletedKeys = nil, maps.Clone(c.expected), slices.Clone(c.deletedKeys)
	if options.IsIsolated {
		copied.membersByAddress = map[string]*Member{}
	}
	if options.HasOwnBucket {
		copied.Bucket = c.Bucket.Clone()
	}
	for _, original := range c.Nodes {
		member := &Member{Address: original.Address, Disk: original.Disk.Clone(), IsStopAllowed: true}
		member.Disk.Crash()
		if !options.KeepsAddresses {
			member.Address = "copy-" + member.Address
		}
		copied.Nodes = append(copied.Nodes, member)
	}
	copied.Router = copied.NewRouter()
	return &copied
}
