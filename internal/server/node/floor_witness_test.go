package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// Only the log of the damaged replica and of absent nodes holds the last write.
func TestDamagedWitnessKeepsAcknowledgedWrite(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		options := nodetest.Options{NodeCount: replicaCount, Settings: []string{fmt.Sprint("replicas=", replicaCount)}}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			c.PutValue("stale", "key")
			c.SplitAt("z")
			c.Sleep(5 * time.Second)
			leaderID := c.ListRanges()[0].Leader
			leaderIndex := slices.IndexFunc(c.Nodes, func(member *nodetest.Member) bool { return member.GetNodeID() == leaderID })
			members := slices.Concat(c.Nodes[leaderIndex:], c.Nodes[:leaderIndex])
			restored, damaged, majority, lagging := members[0], members[1], members[:replicaCount/2+1], members[replicaCount/2+1:]
			for _, member := range lagging {
				c.KillNode(member)
			}
			c.Sleep(2 * time.Second)
			c.PutValue("stale", "key")
			c.Sleep(2 * time.Second)
			diskCopy := restored.Disk.Clone()
			c.PutValue("current", "key")
			c.CutPower(restored)
			for _, member := range majority[1:] {
				c.KillNode(member)
			}
			restored.Disk = diskCopy
			cleanTables(c, damaged, truncateFile)
			for _, member := range slices.Concat(majority[:2], lagging) {
				c.StartNode(member)
			}
			c.RequireContents()
		})
	}
}
