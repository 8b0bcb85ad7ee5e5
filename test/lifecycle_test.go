package test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

const modelKeyCount = 1200

// keyModel holds what each of modelKeyCount keys must contain, and writes through to a cluster.
type keyModel struct {
	cluster *testCluster
	values  map[string]string
}

func newKeyModel(c *testCluster) *keyModel {
	return &keyModel{cluster: c, values: map[string]string{}}
}

func getModelKey(keyIndex int) string {
	return fmt.Sprintf("key/%04d", keyIndex)
}

// putKeys sets every stride-th key to a value that names the key and the label.
func (m *keyModel) putKeys(stride int, label string) {
	m.cluster.t.Helper()
	ctx, writer := newOperationContext(m.cluster.t), m.cluster.client.NewWriter(client.WriterOptions{Timeout: operationTimeout})
	for keyIndex := 0; keyIndex < modelKeyCount; keyIndex += stride {
		key := getModelKey(keyIndex)
		m.values[key] = label + strings.Repeat(" "+key, 1+keyIndex%20)
		requireNoError(m.cluster.t, writer.Put(ctx, []byte(key), []byte(m.values[key]), 0))
	}
	requireNoError(m.cluster.t, writer.Close())
}

// deleteKeys deletes every stride-th key.
func (m *keyModel) deleteKeys(stride int) {
	m.cluster.t.Helper()
	ctx, writer := newOperationContext(m.cluster.t), m.cluster.client.NewWriter(client.WriterOptions{Timeout: operationTimeout})
	for keyIndex := 0; keyIndex < modelKeyCount; keyIndex += stride {
		delete(m.values, getModelKey(keyIndex))
		requireNoError(m.cluster.t, writer.Delete(ctx, []byte(getModelKey(keyIndex)), 0))
	}
	requireNoError(m.cluster.t, writer.Close())
}

// checkKeys compares a get of every key, and a scan of all, with the model.
func (m *keyModel) checkKeys() {
	t := m.cluster.t
	t.Helper()
	ctx := newOperationContext(t)
	var group errgroup.Group
	group.SetLimit(32)
	for keyIndex := range modelKeyCount {
		group.Go(func() error {
			key := getModelKey(keyIndex)
			expected, isPresent := m.values[key]
			value, err := m.cluster.client.Get(ctx, []byte(key))
			if isPresent && (err != nil || string(value) != expected) || !isPresent && !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("get %q returned %q and error %v, expected %q", key, value, err, expected) //nolint:errorlint // err may be nil.
			}
			return nil
		})
	}
	requireNoError(t, group.Wait())

	scanned := map[string]string{}
	for entry, err := range m.cluster.client.Scan(ctx, client.ScanOptions{Start: []byte(getModelKey(0)), End: []byte(getModelKey(modelKeyCount))}) {
		requireNoError(t, err)
		scanned[string(entry.Key)] = string(entry.Value)
	}
	if !maps.Equal(scanned, m.values) {
		t.Fatalf("scan returned %d entries that differ from the %d expected", len(scanned), len(m.values))
	}
}

func TestWritesSurviveTieringBoundaryChangesAndCrashes(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	model := newKeyModel(c)
	model.putKeys(1, "first")
	model.checkKeys()

	c.runCommand("range", "tier", "--evict")
	if ranges := c.listRanges(); len(ranges) != 1 || ranges[0].HotBytes != 0 || ranges[0].PendingBytes != 0 || ranges[0].ColdBytes == 0 {
		t.Fatalf("ranges after eviction are %+v, expected one with only cold bytes", ranges)
	}
	getCount := c.getObjectStoreStats().Get
	model.checkKeys()
	if c.getObjectStoreStats().Get == getCount {
		t.Fatal("reading evicted keys sent no GET to the object store")
	}

	// The three ranges share the first object. The changes of the left one are tiered and compacted, those of the
	// middle one only tiered, and those of the right one stay hot.
	leftEnd, rightStart := getModelKey(400), getModelKey(800)
	c.runCommand("range", "split", leftEnd, rightStart)
	if ranges := c.listRanges(); len(ranges) != 3 {
		t.Fatalf("ranges after two splits are %+v, expected three", ranges)
	}
	model.putKeys(2, "second")
	model.deleteKeys(3)
	c.runCommand("range", "tier", "--end", rightStart, "--evict")
	c.runCommand("range", "compact", "--end", leftEnd)
	model.checkKeys()

	c.runCommand("range", "merge", leftEnd)
	c.runCommand("range", "merge", rightStart)
	if ranges := c.listRanges(); len(ranges) != 1 {
		t.Fatalf("ranges after two merges are %+v, expected one", ranges)
	}
	model.checkKeys()

	// The first node to die misses these writes, so the restart must not elect it as it is.
	c.findLeader(leftEnd).Kill()
	model.putKeys(5, "third")
	model.deleteKeys(7)
	model.checkKeys()

	c.killNodes(c.Nodes...)
	c.restartNodes(c.Nodes...)
	model.checkKeys()

	c.runCommand("range", "tier", "--evict")
	model.checkKeys()
	c.runCommand("verify")
}

func TestDataSurvivesWipingEveryNodeInTurn(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	model := newKeyModel(c)
	model.putKeys(1, "cold")
	c.runCommand("range", "tier", "--evict")
	for index, node := range c.Nodes {
		oldID := node.ID
		c.wipeNode(node)
		model.putKeys(2+index, node.Name)
		model.deleteKeys(7 + index)
		c.restartNodes(node)
		if node.ID == oldID {
			t.Fatalf("%s rejoined with an empty disk under its old ID %d", node.Name, oldID)
		}
		// The next wipe is safe only once no range counts the old ID among its voters.
		requireNoError(t, admin.WaitUntilBalanced(c.GetRouter(), getDeadline()))
		model.checkKeys()
	}
	c.runCommand("verify")
}
