package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// incompletePoint lacks the object with the newer value of "a", or its manifest. An earlier point is complete.
type incompletePoint struct {
	id, completeID   keyspace.GCEpoch
	objectName       string
	completeContents nodetest.Contents
}

func findAddedObject(c *nodetest.Cluster, earlier []objstore.ObjectInfo) string {
	return slices.DeleteFunc(c.ListDataObjects(), func(object objstore.ObjectInfo) bool { return slices.Contains(earlier, object) })[0].Name
}

func publishIncompletePoint(c *nodetest.Cluster, damage string) (point incompletePoint) {
	c.SetSetting("recovery_points", "20")
	c.PutValue("old", "a", "z")
	point.completeID, point.completeContents = publishAll(c)
	earlier := c.ListDataObjects()
	c.PutValue("new", "a")
	c.EvictAll()
	point.objectName, point.id = findAddedObject(c, earlier), publishPoint(c)
	if damage == "missing part" {
		point.objectName = c.Bucket.ListObjects(fmt.Sprintf("%s/recovery/%020d", c.ReadSystemState().ClusterID, point.id))[0].Name
	}
	if damage == "truncated object" {
		c.RequireNoError(c.Bucket.Put(point.objectName, []byte("x"), c.GetDeadline()))
	} else {
		c.RequireNoError(c.Bucket.Delete([]string{point.objectName}, c.GetDeadline()))
	}
	return point
}

func runWithEachDamage(t *testing.T, nodeCount int, test func(t *testing.T, c *nodetest.Cluster, damage string)) {
	options := newRangeOptions(nodeCount)
	options.Tuning.Tiering.DisableCompaction = true
	options.Settings = append(options.Settings, "warm_replicas=false")
	for _, damage := range []string{"missing object", "truncated object", "missing part"} {
		t.Run(damage, func(t *testing.T) { nodetest.Run(t, options, func(c *nodetest.Cluster) { test(t, c, damage) }) })
	}
}

func (p incompletePoint) requireRefusal(t *testing.T, c *nodetest.Cluster, runRecovery func(recovery.Client) error) {
	t.Helper()
	for _, isDryRun := range []bool{true, false} {
		client := newClient(c)
		client.IsDryRun = isDryRun
		if err := runRecovery(client); !errors.Is(err, recovery.ErrMissingObjects) || !strings.Contains(err.Error(), p.objectName) ||
			!strings.Contains(err.Error(), fmt.Sprintf("newest complete point is %d ", p.completeID)) {
			t.Fatalf("isDryRun %t: the error is %v, expected one that names %s and point %d", isDryRun, err, p.objectName, p.completeID)
		}
	}
}

// requireFailedReads accepts the missing object. Reads of "a" must fail until it returns to the complete point.
func (p incompletePoint) requireFailedReads(t *testing.T, c *nodetest.Cluster, runRecovery func(recovery.Client) error) {
	t.Helper()
	client, report := newClient(c), ""
	client.AcceptsMissingObjects, client.ReportLoss = true, func(sentence string) { report += sentence }
	if c.RequireNoError(runRecovery(client)); !strings.Contains(report, p.objectName) {
		t.Errorf("the report does not name %s: %s", p.objectName, report)
	}
	// Neither a compaction, which fails, nor a cycle may remove the reference.
	_, _ = tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(10*time.Second))
	publishPoint(c)
	if response := c.GetKey("a"); response.Status == kv.StatusNotFound || response.Status == kv.StatusOK && string(response.Value) != "new" {
		t.Errorf("the get has status %v and value %q, expected a failure", response.Status, response.Value)
	}
	if value := string(c.GetKey("z").Value); strings.Contains(p.objectName, "/data/") && value != "old" {
		t.Errorf("the key of an intact object has value %q, expected \"old\"", value)
	}
	c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, p.completeID))
	c.RevertExpected(keyspace.UserSpan, p.completeContents)
	c.RequireIntact()
}

func TestClusterRecoveryChecksObjects(t *testing.T) {
	for _, acceptsMissingObjects := range []bool{false, true} {
		runWithEachDamage(t, 3, func(t *testing.T, c *nodetest.Cluster, damage string) {
			point, sourceID := publishIncompletePoint(c, damage), c.ReadSystemState().ClusterID
			killNodes(c, c.Nodes...)
			next := c.StartEmptyCluster("next-")
			recoverNewest := func(client recovery.Client) error { return client.RecoverCluster(sourceID, 0) }
			if point.requireRefusal(t, next, recoverNewest); next.ReadSystemState().Restore.IsActive() {
				t.Fatal("the refused recovery has taken the cluster out of service")
			}
			if acceptsMissingObjects {
				point.requireFailedReads(t, next, recoverNewest)
				return
			}
			c.RequireNoError(newClient(next).RecoverCluster(sourceID, point.completeID))
			next.RevertExpected(keyspace.UserSpan, point.completeContents)
			next.RequireIntact()
		})
	}
}

func TestSpanRecoveryChecksObjects(t *testing.T) {
	runWithEachDamage(t, 3, func(t *testing.T, c *nodetest.Cluster, damage string) {
		point := publishIncompletePoint(c, damage)
		c.DeleteRange(keyspace.UserSpan)
		c.PutValue("later", "a")
		recoverSpan := func(client recovery.Client) error { return client.RecoverSpan(keyspace.UserSpan, point.id) }
		point.requireRefusal(t, c, recoverSpan)
		if err := recoverSpan(newClient(c)); !errors.Is(err, recovery.ErrNoChange) || c.ReadSystemState().Recovery.Pin.IsActive() {
			t.Errorf("the error is %v, expected ErrNoChange and no pin", err)
		}
		c.RequireIntact()
		point.requireFailedReads(t, c, recoverSpan)
	})
}

func TestRangeRecoveryChecksObjects(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, lostCount := range []int{2, 3} {
		runWithEachDamage(t, 6, func(t *testing.T, c *nodetest.Cluster, damage string) {
			moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
			moveRange(c, "a", c.Nodes[:3]...)
			point := publishIncompletePoint(c, damage)
			killNodes(c, c.Nodes[:lostCount]...)
			recoverRanges := func(client recovery.Client) error {
				if damage == "missing part" {
					client.UncertainKeys = recovery.KeepUncertainKeys
				}
				return client.RecoverRanges(nil)
			}
			point.requireRefusal(t, c, recoverRanges)
			point.requireFailedReads(t, c, recoverRanges)
		})
	}
}
