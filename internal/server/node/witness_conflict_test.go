package node_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func requireLostWritesSaved(t *testing.T, c *nodetest.Cluster, witness *nodetest.Member) {
	if lines := readLostWrites(c, witness); !strings.Contains(lines, hex.EncodeToString([]byte("current"))) || findProblem(c, "writes_lost").Code == "" {
		t.Fatalf("the witness has saved %q, and status has the problem %+v", lines, findProblem(c, "writes_lost"))
	}
}

// The third node's log ends with an election entry whose commit it has not stored.
func TestWitnessDetectsConflictAboveCommitIndexOfLeader(t *testing.T) {
	for _, lostCount := range []int{4, 100} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				restored, witness, lagging := serveWithoutWitness(c, lostCount, 0, 0), c.Nodes[1], c.Nodes[2]
				if value := readValue(c); value != "stale" {
					t.Fatalf("a get returns %q without the witness, expected the value of the copy", value)
				}
				c.Sleep(2 * time.Second)
				c.KillNode(restored)
				c.KillNode(lagging)
				c.Bucket.SetFaults(objstore.Faults{})
				c.StartNode(witness)
				c.StartNode(lagging)
				c.Sleep(10 * time.Second)
				requireLostWritesSaved(t, c, witness)
				c.PutValue("repeated", "key")
				c.RequireContents()
			})
		})
	}
}

var repairOptions = nodetest.Options{Settings: []string{"repair_delay=1m", "auto_balance=false"}}

func TestWitnessSavesLostWritesOfReplicaThatRepairHasReplaced(t *testing.T) {
	// Only after the delay has the witness saved the position that retires the restored node.
	for _, crashDelay := range []time.Duration{0, time.Second} {
		nodetest.Run(t, repairOptions, func(c *nodetest.Cluster) {
			witness, _ := replaceWitnessAfterRollback(c, crashDelay)
			c.StartNode(witness)
			c.Sleep(20 * time.Second)
			requireLostWritesSaved(t, c, witness)
		})
	}
}

// replaceWitnessAfterRollback leaves the witness down.
func replaceWitnessAfterRollback(c *nodetest.Cluster, crashDelay time.Duration) (witness *nodetest.Member, witnessID keyspace.NodeID) {
	witness, witnessID = c.Nodes[1], c.Nodes[1].GetNodeID()
	serveWithoutWitness(c, 5, crashDelay, 10)
	c.Bucket.SetFaults(objstore.Faults{})
	c.AddNode()
	c.Sleep(90 * time.Second)
	c.WaitUntil("no range includes the witness", func() bool {
		return !slices.ContainsFunc(c.ListRanges(), func(info admin.RangeInfo) bool {
			_, isMember := info.Descriptor.FindReplicaOnNode(witnessID)
			return isMember
		})
	})
	return witness, witnessID
}
