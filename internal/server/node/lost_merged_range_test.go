package node_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
)

// mergeWithoutWitness is tryMergeWithoutWitness, and requires the removal.
func mergeWithoutWitness(c *nodetest.Cluster, isRolledBack bool, beforeReturn func()) {
	c.WaitUntil("the witness has removed the right range", tryMergeWithoutWitness(c, isRolledBack, beforeReturn))
}

// tryMergeWithoutWitness replaces the second node's replicas while it is down, merges the ranges, and starts it again.
// The result reports whether it has removed the right one.
func tryMergeWithoutWitness(c *nodetest.Cluster, isRolledBack bool, beforeReturn func()) (isRemoved func() bool) {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.SplitAt("m")
	c.PutValue("stale", "z")
	witnessID, rightID := witness.GetNodeID(), c.ListRanges()[1].Descriptor.ID
	c.KillNode(lagging)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(3 * time.Second)
	snapshot := restored.TakeSnapshot()
	for range 10 {
		c.PutValue("lost", "z")
	}
	c.Sleep(time.Second)
	applyToNodes(c.KillNode, witness, restored)
	if restored.IsStopAllowed = isRolledBack; isRolledBack {
		restored.RestoreSnapshot(snapshot, true)
	}
	applyToNodes(c.StartNode, restored, lagging)
	c.Router = c.NewRouter()
	c.PutValue("later", "a", "y")
	added := c.AddNode()
	c.Sleep(10 * time.Second)
	for _, info := range c.ListRanges() {
		c.RequireNoError(admin.MoveReplica(c.Router, info.Descriptor.ID, witnessID, added.GetNodeID(), c.GetDeadline()))
	}
	c.MergeAt("m")
	beforeReturn()
	c.StartNode(witness)
	c.Bucket.SetFaults(objstore.Faults{})
	c.Sleep(20 * time.Second)
	return func() bool {
		_, hasData := witness.GetHost().GetReplica(rightID)
		return !hasData
	}
}

func TestWitnessExportsLostWritesOfMergedRange(t *testing.T) {
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		mergeWithoutWitness(c, true, func() {})
		expected := fmt.Sprintf(`{"key_hex":"%x","value_hex":"%x","lost":true}`, "z", "lost")
		if lines := readLostWrites(c, c.Nodes[1]); !strings.Contains(lines, expected) {
			t.Errorf("the witness has saved %q, expected the line %s", lines, expected)
		}
	})
}

func TestMergedRangeIsNotExportedWithoutRollback(t *testing.T) {
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		mergeWithoutWitness(c, false, func() {})
		if names, _ := c.Nodes[1].Disk.ListDirectory(lastcopy.LostWritesDirectory); len(names) > 0 {
			t.Errorf("the returning node has exported %q, expected nothing", names)
		}
		c.RequireContents()
	})
}

func TestMergedRangeOfAbsentVoterExportsOnlyChangedKeys(t *testing.T) {
	for _, isChanged := range []bool{false, true} {
		nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
			witness, expected := c.Nodes[1], ""
			c.PutValue("unchanged", "x")
			mergeWithoutWitness(c, false, func() {
				if c.KillNode(c.Nodes[0]); isChanged {
					c.PutValue("changed", "z")
					expected = fmt.Sprintf(`{"key_hex":"%x","value_hex":"%x","lost":true}`+"\n", "z", "lost")
				}
			})
			if lines, problem := readLostWrites(c, witness), findProblem(c, "exports_kept"); lines != expected || (problem.Code != "") != isChanged {
				t.Fatalf("the export is %q with problem %+v, expected %q and a problem only for a file", lines, problem, expected)
			}
			limit := witness.GetHost().GetNodeLoad().DiskLimit
			c.RequireNoError(witness.Disk.RemoveAll(lastcopy.LostWritesDirectory))
			c.WaitUntil("the export no longer counts", func() bool {
				return !isChanged || findProblem(c, "exports_kept").Code == "" && witness.GetHost().GetNodeLoad().DiskLimit > limit
			})
		})
	}
}

func TestOverwrittenMergedRangeIsExportedWithinDiskLimit(t *testing.T) {
	const diskLimit, keyCount = 64 << 20, 40
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		c.Nodes[1].DiskLimit = diskLimit
		witness, keys := c.Nodes[1], make([]string, keyCount)
		for index := range keys {
			keys[index] = fmt.Sprint("x", index)
			c.PutValue(strings.Repeat("v", 400<<10), keys[index])
		}
		mergeWithoutWitness(c, false, func() {
			c.KillNode(c.Nodes[0])
			c.PutValue("changed", keys...)
		})
		reader, err := gzip.NewReader(strings.NewReader(readLostWrites(c, witness)))
		c.RequireNoError(err)
		lines, err := io.ReadAll(reader)
		if c.RequireNoError(err); bytes.Count(lines, []byte("\n")) != keyCount || witness.GetHost().GetNodeLoad().ExportBytes > diskLimit/2 {
			t.Errorf("the export has %d lines in %d bytes, expected %d lines", bytes.Count(lines, []byte("\n")), witness.GetHost().GetNodeLoad().ExportBytes, keyCount)
		}
	})
}

// isExportBlocked starts a node with a limit of 32 MiB, whose range of keyCount incompressible values of 400 KiB was merged away.
func isExportBlocked(t *testing.T, c *nodetest.Cluster, keyCount int, isOverwritten bool) bool {
	witness := c.Nodes[1]
	c.KillNode(witness)
	enforceDiskLimit(t, witness, 32<<20)
	c.StartNode(witness)
	keys, value := make([]string, keyCount), make([]byte, 400<<10)
	random := rand.NewChaCha8([32]byte{})
	for index := range keys {
		keys[index] = fmt.Sprint("x", index)
		_, _ = random.Read(value)
		c.PutValue(string(value), keys[index])
	}
	isRemoved := tryMergeWithoutWitness(c, false, func() {
		if c.KillNode(c.Nodes[0]); isOverwritten {
			c.PutValue("changed", keys...)
		}
	})
	c.WaitUntil("the range is removed, or its export blocked", func() bool { return isRemoved() || findProblem(c, "export_blocked").Code != "" })
	return findProblem(c, "export_blocked").Code != ""
}

func TestIncompressibleExportTakesSpaceOfItsReplica(t *testing.T) {
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		if isExportBlocked(t, c, 30, true) {
			t.Error("status reports export_blocked")
		}
	})
}

func TestKnownIssueIncompressibleExportKeepsMergedReplica(t *testing.T) {
	nodetest.RunKnownIssue(t, lostSplitOptions, "status reports export_blocked", func(c *nodetest.Cluster, isOverwritten bool) bool {
		return isExportBlocked(t, c, 40, isOverwritten)
	})
}
