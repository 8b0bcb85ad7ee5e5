package multiraft_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const upgradeDiskLimit = 16 << 20

// upgradeSmallNodes upgrades all nodes while the bucket is down, so that none compares its tables.
func (c testCluster) upgradeSmallNodes() {
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	for _, member := range c.Nodes {
		member.DiskLimit = upgradeDiskLimit
		c.upgradeNode(member, 0)
	}
}

// putUntilFailure puts byteCount bytes under prefix, and returns the last response and its duration.
func (c testCluster) putUntilFailure(prefix string, byteCount int) (response kv.Response, duration time.Duration) {
	value, random := make([]byte, 64<<10), rand.NewChaCha8([32]byte{})
	for index := 0; index < byteCount/len(value) && response.Status == kv.StatusOK; index++ {
		_, _ = random.Read(value)
		c.Sleep(100 * time.Millisecond)
		startTime := c.Now()
		response = c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, prefix, index), Value: value}, c.GetDeadline())
		if duration = c.Now().Sub(startTime); response.Status == kv.StatusOK {
			c.ExpectImported(map[string]string{fmt.Sprint(prefix, index): string(value)})
		}
	}
	return response, duration
}

func (c testCluster) deleteNewestObject() (name string, content []byte) {
	stored := c.GetManifest().Runs[0][0].Table
	name = stored.Object.GetName(c.ReadSystemState().ClusterID)
	content, err := c.Bucket.Get(name, 0, stored.ObjectSize, c.GetDeadline())
	c.RequireNoError(err)
	c.Bucket.SetObject(name, nil)
	return name, content
}

func TestHeldUnverifiedCopiesCountAgainstBacklogLimit(t *testing.T) {
	// An upload that commits lets writes wait for 20 s.
	for isBucketDown, maxDuration := range map[bool]time.Duration{true: 5 * time.Second, false: 30 * time.Second} {
		t.Run(fmt.Sprint("bucket down ", isBucketDown), func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
				c.uploadGeneration(func() { c.putUntilFailure("c/old", upgradeDiskLimit/3) })
				c.deleteNewestObject()
				c.upgradeSmallNodes()
				c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
				if response, duration := c.putUntilFailure("c/new", upgradeDiskLimit); response.Status != kv.StatusDiskLimit || duration > maxDuration {
					t.Errorf("the puts ended with %q (%s) after %v, expected StatusDiskLimit within %v", response.Status, response.Message, duration, maxDuration)
				}
				// A node measures its backlog once a second.
				c.Sleep(2 * time.Second)
				for _, node := range c.GetStatus().Nodes {
					if load := node.Load; load.IsAtDiskLimit && load.BacklogBytes < load.BacklogLimit {
						t.Errorf("node %d refuses writes at a backlog of %d bytes, below its limit of %d", node.ID, load.BacklogBytes, load.BacklogLimit)
					}
				}
				if problems := fmt.Sprint(c.GetStatus().ListProblems()); !isBucketDown && !strings.Contains(problems, "hot data of release 0.4") {
					t.Errorf("the problems are %s, expected one that names the held data", problems)
				}
				c.Bucket.SetFaults(objstore.Faults{})
				c.Sleep(time.Minute)
				c.acceptUnverifiedCopies()
				c.Sleep(time.Minute)
				if response, _ := c.putUntilFailure("c/later", upgradeDiskLimit/4); response.Status != kv.StatusOK {
					t.Errorf("a put after the repair ended with %q: %s", response.Status, response.Message)
				}
			})
		})
	}
}

func TestHeldUnverifiedCopiesDoNotStopOtherEvictions(t *testing.T) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		c.uploadGeneration(func() { c.putUntilFailure("c/old", upgradeDiskLimit*2/5) })
		c.deleteNewestObject()
		c.SplitAt("x")
		c.upgradeSmallNodes()
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(time.Minute)
		if response, _ := c.putUntilFailure("y", 2*upgradeDiskLimit); response.Status != kv.StatusOK {
			t.Errorf("a put into another range ended with %q: %s", response.Status, response.Message)
		}
		c.acceptUnverifiedCopies()
	})
}

func TestLostTableWithoutCopiesBlocksNeitherUpgradeNorWrites(t *testing.T) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		c.PutValue("evicted", "c", "e")
		c.EvictAll()
		c.uploadGeneration(func() { c.PutValue("hot", "d") })
		c.CompactSpan(keyspace.UserSpan)
		name, content := c.deleteNewestObject()
		c.upgradeSmallNodes()
		c.Bucket.SetFaults(objstore.Faults{})
		c.RequireNoError(admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(3*time.Minute)))
		if response, _ := c.putUntilFailure("c/new", 2*upgradeDiskLimit); response.Status != kv.StatusOK {
			t.Errorf("a put ended with %q: %s", response.Status, response.Message)
		}
		c.Bucket.SetObject(name, content)
	})
}
