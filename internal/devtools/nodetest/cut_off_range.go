package nodetest

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// CutOffLastRange gives the last range of a new cluster of five nodes its majority on the two nodes that had no replica
// of it, and cuts those off from the others, which hold the system range.
func (c *Cluster) CutOffLastRange() (reconnect func()) {
	ranges := c.ListRanges()
	descriptor := ranges[len(ranges)-1].Descriptor
	voterIDs := descriptor.ListNodes()
	var majority, minority []*Member
	for _, member := range c.Nodes {
		if slices.Contains(voterIDs, member.GetNodeID()) {
			majority = append(majority, member)
			continue
		}
		c.RequireNoError(admin.MoveReplica(c.Router, descriptor.ID, voterIDs[len(minority)], member.GetNodeID(), c.GetDeadline()))
		minority = append(minority, member)
	}
	setCut := func(isCut bool) {
		for _, member := range minority {
			c.SetLinkFaults(LinkFaults{IsCut: isCut}, member, majority...)
		}
	}
	setCut(true)
	c.Sleep(5 * time.Second)
	return func() { setCut(false) }
}
