package node_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/lostwrites"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// serveFromRollback loses lostCount overwrites that only the second node has. That node, the witness, crashes crashDelay
// after them, and starts again after the others have acknowledged laterCount more writes.
func serveFromRollback(c *nodetest.Cluster, lostCount int, crashDelay time.Duration, laterCount int) (restored *nodetest.Member) {
	restored = serveWithoutWitness(c, lostCount, crashDelay, laterCount)
	c.StartNode(c.Nodes[1])
	c.Bucket.SetFaults(objstore.Faults{})
	c.Sleep(3 * time.Second)
	return restored
}

func serveWithoutWitness(c *nodetest.Cluster, lostCount int, crashDelay time.Duration, laterCount int) (restored *nodetest.Member) {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.PutValue("stale", "key")
	c.KillNode(lagging)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(2 * time.Second)
	c.PutValue("stale", "key")
	c.Sleep(time.Second)
	snapshot := restored.TakeSnapshot()
	for range lostCount - 1 {
		c.PutValue("earlier", "key")
	}
	c.PutValue("current", "key")
	c.Sleep(crashDelay)
	c.KillNode(witness)
	c.KillNode(restored)
	restored.RestoreSnapshot(snapshot, true)
	restored.IsStopAllowed = true
	c.StartNode(restored)
	c.StartNode(lagging)
	for range laterCount {
		c.PutValue("later", "other")
	}
	return restored
}

func readLostWrites(c *nodetest.Cluster, member *nodetest.Member) (lines string) {
	names, err := member.Disk.ListDirectory(lastcopy.LostWritesDirectory)
	c.RequireNoError(err)
	for _, name := range names {
		data, err := vfs.ReadFile(member.Disk, path.Join(lastcopy.LostWritesDirectory, name))
		c.RequireNoError(err)
		lines += string(data)
	}
	return lines
}

func TestReturningWitnessSavesLostWritesAndRejoinsRange(t *testing.T) {
	// Only after the delay has the witness saved the position that retires the restored node.
	for _, crashDelay := range []time.Duration{0, time.Second} {
		// The leader's log then ends before or after the witness's.
		for _, laterCount := range []int{1, 10} {
			t.Run(fmt.Sprint(crashDelay, "/", laterCount), func(t *testing.T) {
				nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
					restored, witness := serveFromRollback(c, 5, crashDelay, laterCount), c.Nodes[1]
					c.WaitUntil("status reports the loss", func() bool { return findProblem(c, "writes_lost").Code != "" })
					if restored.Node != nil {
						c.KillNode(restored)
					}
					c.PutValue("repeated", "key")
					expected := fmt.Sprintf(`{"key_hex":%q,"value_hex":%q,"lost":true}`, hex.EncodeToString([]byte("key")), hex.EncodeToString([]byte("current")))
					if lines := readLostWrites(c, witness); !strings.Contains(lines, expected) {
						t.Fatalf("the witness has saved %q, expected the line %s", lines, expected)
					}
					c.KillNode(witness)
					c.StartNode(witness)
					c.PutValue("restarted", "third")
					c.RequireContents()
					if findProblem(c, "writes_lost").Code == "" {
						t.Fatal("a restart has ended the report")
					}
					c.RequireNoError(witness.Disk.Remove(retirement.RollbackFileName))
					c.WaitUntil("the problem ends", func() bool { return findProblem(c, "writes_lost").Code == "" })
				})
			})
		}
	}
}

func TestLoadedExportUndoesNoLaterWrite(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*nodetest.Cluster)
		forced   []lostwrites.Conflict
		expected string
	}{
		"later put":        {func(c *nodetest.Cluster) { c.PutValue("rewritten", "key") }, nil, "rewritten"},
		"later deletion":   {func(c *nodetest.Cluster) { c.DeleteKeys("key") }, nil, ""},
		"forced overwrite": {func(*nodetest.Cluster) {}, []lostwrites.Conflict{lostwrites.ConflictChanged}, "current"},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
				serveWithoutWitness(c, 5, 0, 10)
				test.change(c)
				witness := c.Nodes[1]
				c.StartNode(witness)
				c.Bucket.SetFaults(objstore.Faults{})
				c.WaitUntil("status reports the loss", func() bool { return findProblem(c, "writes_lost").Code != "" })
				loader := lostwrites.NewLoader(c.Router, test.forced)
				for line := range strings.Lines(readLostWrites(c, witness)) {
					if !strings.Contains(line, `"lost":true`) {
						t.Fatalf("the line %s is valid input for a blind write", line)
					}
					fields := decodeExportLine(c, line)
					write := kv.Request{Kind: kv.KindPut, Key: []byte(fields["key_hex"]), Value: []byte(fields["value_hex"])}
					c.RequireNoError(loader.LoadWrites([]kv.Request{write}, c.GetDeadline())[0].Response.GetError())
				}
				if response := c.GetKey("key"); string(response.Value) != test.expected {
					t.Errorf("the get returned %+v, expected the value %q", response, test.expected)
				}
			})
		})
	}
}

// decodeExportLine returns the decoded hexadecimal fields of line.
func decodeExportLine(c *nodetest.Cluster, line string) map[string]string {
	var fields map[string]any
	c.RequireNoError(json.Unmarshal([]byte(line), &fields))
	decodedFields := map[string]string{}
	for name, value := range fields {
		text, _ := value.(string)
		decoded, _ := hex.DecodeString(text)
		decodedFields[name] = string(decoded)
	}
	return decodedFields
}

func TestSnapshotExposesLostWritesOfWitness(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		restored, witness := serveWithoutWitness(c, 5, 0, 10), c.Nodes[1]
		// The checkpoints of a split and a restart discard the logs up to there.
		c.SplitAt("z")
		c.Sleep(2 * time.Second)
		for _, member := range []*nodetest.Member{restored, c.Nodes[2]} {
			c.KillNode(member)
			c.StartNode(member)
		}
		c.PutValue("restarted", "other")
		c.StartNode(witness)
		c.Sleep(10 * time.Second)
		if lines := readLostWrites(c, witness); !strings.Contains(lines, hex.EncodeToString([]byte("current"))) || findProblem(c, "writes_lost").Code == "" {
			t.Fatalf("the witness has saved %q, and status has the problem %+v", lines, findProblem(c, "writes_lost"))
		}
		c.PutValue("repeated", "key")
		c.RequireContents()
	})
}

// The witness has evicted lost writes, and holds the range deletion as an unapplied entry.
func TestExportHasEvictedWritesAndOmitsDeletedKeys(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		ownerName := ownership.GetObjectName(c.ReadSystemState().ClusterID)
		c.DeleteRange(keyspace.NewPrefixSpan("un"))
		c.PutValue("common", "deleted", "unchanged")
		c.EvictAll()
		c.KillNode(lagging)
		c.Sleep(2 * time.Second)
		snapshot := restored.TakeSnapshot()
		c.PutValue("lost", "erased/cold", "evicted", "rewritten")
		c.DeleteKeys("deleted")
		// The eviction fails only for the stopped node.
		_, _ = tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.Now().Add(3*time.Second))
		c.PutValue("hot", "erased/hot", "rewritten")
		c.DeleteRange(keyspace.NewPrefixSpan("erased/"))
		c.KillNode(witness)
		c.KillNode(restored)
		restored.RestoreSnapshot(snapshot, true)
		// The operator deletes the bucket's evidence of the lost history, as for a return to snapshots.
		for _, object := range slices.Concat(c.Bucket.ListObjects(ownerName), c.Bucket.ListObjects("nodes/")) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		restored.IsStopAllowed = true
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.StartNode(restored)
		c.StartNode(lagging)
		c.PutValue("later", "other")
		c.StartNode(witness)
		c.WaitUntil("the export is pending", func() bool { return witness.GetHost() != nil && witness.GetHost().GetNodeLoad().HasPendingExport })
		// The export outlasts a restart, and cycles keep its objects while it cannot be completed.
		c.KillNode(witness)
		witness.Disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationWrite && strings.Contains(name, ".evicted") {
				return vfs.ErrNoSpace
			}
			return nil
		}})
		c.StartNode(witness)
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(time.Minute)
		c.CollectGarbage()
		c.CollectGarbage()
		witness.Disk.SetFaults(vfs.Faults{})
		c.WaitUntil("the export is complete", func() bool { return witness.GetHost() != nil && !witness.GetHost().GetNodeLoad().HasPendingExport })

		actual := map[string]string{}
		for line := range strings.Lines(readLostWrites(c, witness)) {
			fields := decodeExportLine(c, line)
			actual[fields["key_hex"]+fields["start_hex"]] = fields["value_hex"] + fields["end_hex"]
		}
		expected := map[string]string{"deleted": "", "evicted": "lost", "rewritten": "hot", "erased/": "erased0"}
		if !maps.Equal(actual, expected) {
			t.Errorf("the export has %q, expected %q", actual, expected)
		}
	})
}
