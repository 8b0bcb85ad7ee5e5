package gc_test

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const smallDiskLimit = 12 << 20

func runWithSmallDisks(t *testing.T, options nodetest.Options, test func(c *nodetest.Cluster)) {
	t.Parallel()
	options.LogLevel = slog.LevelError + 1
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			member.DiskLimit = smallDiskLimit
			restartNode(c, member)
		}
		c.Sleep(5 * time.Second)
		test(c)
	})
}

func restartNode(c *nodetest.Cluster, member *nodetest.Member) {
	c.KillNode(member)
	c.StartNode(member)
	c.WaitUntil("the node is ready", member.IsReady)
}

// putLargeValues writes up to byteCount after "z", and returns the status that ends that.
func putLargeValues(c *nodetest.Cluster, prefix string, byteCount int, isUploaded bool) kv.Status {
	value := make([]byte, 512<<10)
	random := rand.NewChaCha8([32]byte{})
	for index := range byteCount / len(value) {
		_, _ = random.Read(value)
		request := kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, prefix, index), Value: value}
		if status := c.Router.Execute(request, c.Now().Add(time.Minute)).Status; status != kv.StatusOK {
			return status
		}
		if isUploaded {
			c.TierAll()
		}
		c.Sleep(time.Second)
	}
	return kv.StatusOK
}

// uploadPartlyHotTable returns a table with the evicted keys "a" and "c", and "b", of which every replica has a hot copy.
func uploadPartlyHotTable(c *nodetest.Cluster) manifest.Table {
	c.PutValue("older", "a", "c")
	c.EvictAll()
	c.PutValue("hot", "b")
	c.TierAll()
	c.CompactSpan(keyspace.UserSpan)
	return uploadTable(c, "b")
}

func readExports(member *nodetest.Member) (lines string) {
	names, _ := member.Disk.ListDirectory(lastcopy.LostWritesDirectory)
	for _, name := range names {
		data, _ := vfs.ReadFile(member.Disk, path.Join(lastcopy.LostWritesDirectory, name))
		lines += string(data)
	}
	return lines
}

func requireExportOnEachNode(t *testing.T, c *nodetest.Cluster, key, value string) {
	t.Helper()
	expected := fmt.Sprintf(`{"key_hex":%q,"value_hex":%q`, hex.EncodeToString([]byte(key)), hex.EncodeToString([]byte(value)))
	c.Sleep(90 * time.Second)
	for _, member := range c.Nodes {
		if lines := readExports(member); !strings.Contains(lines, expected) || len(lines) > 1<<10 {
			t.Errorf("the exports of %s are %.300q, expected only a few lines with %s", member.Address, lines, expected)
		}
	}
	if !hasProblem(c, "last_copies_kept") {
		t.Errorf("the problems are %v, expected last_copies_kept", c.GetStatus().ListProblems())
	}
}

func hasProblem(c *nodetest.Cluster, code string) bool {
	return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool { return problem.Code == code })
}

func TestDiskPressureExportsLastCopiesOfDamagedTable(t *testing.T) {
	// Each function returns a key and a value that only the hot tier has afterwards.
	for name, damage := range map[string]func(*nodetest.Cluster) (key, value string){
		"reported as lost": func(c *nodetest.Cluster) (string, string) {
			deleteTable(c, uploadPartlyHotTable(c))
			c.CollectGarbage()
			return "b", "hot"
		},
		"lost after the last cycle": func(c *nodetest.Cluster) (string, string) {
			deleteTable(c, uploadPartlyHotTable(c))
			return "b", "hot"
		},
		"corrupt": func(c *nodetest.Cluster) (string, string) {
			corruptTable(c, uploadPartlyHotTable(c))
			c.FindProblems()
			return "b", "hot"
		},
		"tombstones above an imported key": func(c *nodetest.Cluster) (string, string) {
			loseTableAfterImport(c, "c", "y")
			return "a", "value"
		},
		"only in a snapshot": func(c *nodetest.Cluster) (string, string) {
			c.SplitAt("m")
			c.PutValue("before", "m/1")
			stored := uploadTable(c, "m/1")
			_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: "bill", Prefix: "m/", TTL: time.Hour}, nil)
			c.RequireNoError(err)
			c.MergeAt("m")
			c.PutValue("after", "m/1")
			c.TierAll()
			c.CompactSpan(keyspace.UserSpan)
			deleteTable(c, stored)
			c.CollectGarbage()
			return "m/1", "before"
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSmallDisks(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				key, value := damage(c)
				if status := putLargeValues(c, "z/", 3*smallDiskLimit/2, true); status != kv.StatusOK {
					t.Errorf("a put ended with %q, expected the writes to continue", status)
				}
				requireExportOnEachNode(t, c, key, value)
			})
		})
	}
}

// No check is possible in an outage, so the nodes must remember the damage.
func TestOutageKeepsLastCopiesOfKnownDamage(t *testing.T) {
	for name, learnDamage := range map[string]func(*nodetest.Cluster, manifest.Table){
		"corrupt table, before a restart": func(c *nodetest.Cluster, stored manifest.Table) {
			corruptTable(c, stored)
			c.FindProblems()
			for _, member := range c.Nodes {
				restartNode(c, member)
			}
		},
		"cycle that a node misses": func(c *nodetest.Cluster, stored manifest.Table) {
			deleteTable(c, stored)
			c.KillNode(c.Nodes[2])
			c.Sleep(5 * time.Second)
			c.CollectGarbage()
			c.StartNode(c.Nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSmallDisks(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				stored := uploadPartlyHotTable(c)
				putLargeValues(c, "y/", smallDiskLimit/3, true)
				learnDamage(c, stored)
				c.Sleep(10 * time.Second)
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				c.Sleep(time.Minute)
				// This fits only if the tables after the damaged one are evicted.
				if status := putLargeValues(c, "z/", smallDiskLimit/2, false); status != kv.StatusOK {
					t.Errorf("a put ended with %q, expected the writes to continue", status)
				}
				if status := putLargeValues(c, "zz/", smallDiskLimit, false); status != kv.StatusDiskLimit {
					t.Errorf("the puts ended with %q, expected a refusal at the disk limit", status)
				}
				c.Bucket.SetFaults(objstore.Faults{})
				requireExportOnEachNode(t, c, "b", "hot")
			})
		})
	}
}

func TestWritesAreRefusedIfLastCopiesFillTheDisk(t *testing.T) {
	runWithSmallDisks(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("older", "y", "yz")
		c.EvictAll()
		putLargeValues(c, "y/", smallDiskLimit/2, true)
		c.CompactSpan(keyspace.UserSpan)
		stored := uploadTable(c, "y/0")
		name := stored.Object.GetName(c.ReadSystemState().ClusterID)
		content, err := c.Bucket.Get(name, 0, stored.ObjectSize, c.GetDeadline())
		c.RequireNoError(err)
		deleteTable(c, stored)
		requireLostCount(t, c, 1)
		for _, member := range c.Nodes {
			member.DiskLimit = 2 * smallDiskLimit / 3
			c.KillNode(member)
			c.StartNode(member)
		}
		c.Sleep(time.Minute)
		if status := putLargeValues(c, "z/", smallDiskLimit, true); status != kv.StatusDiskLimit {
			t.Errorf("the puts ended with %q, expected a refusal at the disk limit", status)
		}
		if response := c.GetKey("y/0"); response.Status != kv.StatusOK {
			t.Errorf("the get failed with %v, expected the hot copy", response.GetError())
		}
		c.Bucket.SetObject(name, content)
		c.Sleep(time.Minute)
		if status := putLargeValues(c, "z/", smallDiskLimit/2, true); status != kv.StatusOK || hasProblem(c, "last_copies_kept") {
			t.Errorf("after the object's return, the puts ended with %q and the problems are %v", status, c.GetStatus().ListProblems())
		}
	})
}

// The outage interrupts the rebuild, so the evicted copy must keep all that a later one needs.
func TestEvictedCopyRebuildsLostObjectAfterOutage(t *testing.T) {
	hooks := &storeHooks{}
	runWithSmallDisks(t, nodetest.Options{WrapStore: hooks.wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "b")
		stored := uploadTable(c, "a")
		putLargeValues(c, "y/", smallDiskLimit/3, true)
		deleteTable(c, stored)
		hooks.beforePut = func(string, []byte) { c.Bucket.SetFaults(objstore.Faults{IsDown: true}) }
		c.SetSetting("hot_retention", "0s")
		c.Sleep(time.Minute)
		hooks.beforePut = nil
		putLargeValues(c, "z/", smallDiskLimit, false)
		for _, member := range c.Nodes {
			view, _ := member.GetHost().AcquireView(keyspace.FirstUserRangeID)
			if view.Release(); view.EvictedGenerations.Find([]byte("a")) == 0 {
				t.Fatalf("%s has evicted nothing, expected the damaged table's copy", member.Address)
			}
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(2 * time.Minute)
		if response := c.GetKey("a"); string(response.Value) != "value" || hasProblem(c, "exports_kept") {
			t.Errorf("the get returned %+v with the problems %v, expected the rebuilt value", response, c.GetStatus().ListProblems())
		}
	})
}
