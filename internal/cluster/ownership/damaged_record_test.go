package ownership_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

func truncateObject(c *nodetest.Cluster, name string) {
	data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
	c.RequireNoError(err)
	c.RequireNoError(c.Bucket.Put(name, data[:20], c.GetDeadline()))
}

// recordFaults make the owner record and its backups useless.
var recordFaults = map[string]func(c *nodetest.Cluster, name string){
	"truncated": func(c *nodetest.Cluster, name string) {
		truncateObject(c, name)
		c.RequireNoError(c.Bucket.Put(name+"-backup", nil, c.GetDeadline()))
		truncateObject(c, name+"-backup-2")
	},
	"deleted": func(c *nodetest.Cluster, name string) {
		c.RequireNoError(c.Bucket.Delete([]string{name, name + "-backup", name + "-backup-2"}, c.GetDeadline()))
	},
	"corrupt bodies": func(c *nodetest.Cluster, name string) {
		c.Bucket.SetFaults(objstore.Faults{CorruptedNamePart: name})
	},
	"corrupt bodies without checksums": func(c *nodetest.Cluster, name string) {
		c.Bucket.SetFaults(objstore.Faults{CorruptedNamePart: name, OmitsChecksums: true})
	},
}

func pauseNodes(c *nodetest.Cluster, members ...*nodetest.Member) (resumeNodes func()) {
	for _, member := range members {
		member.IsStopAllowed = true
		c.PauseNode(member)
	}
	return func() {
		for _, member := range members {
			c.ResumeNode(member)
		}
	}
}

// requireNoLeases fails if one of members may serve within duration.
func requireNoLeases(t *testing.T, c *nodetest.Cluster, duration time.Duration, members ...*nodetest.Member) {
	t.Helper()
	for startTime := c.Now(); c.Now().Sub(startTime) < duration; c.Sleep(100 * time.Millisecond) {
		for _, member := range members {
			if member.Node != nil && member.CheckServing() == nil {
				t.Fatalf("%s serves after %s", member.Address, c.Now().Sub(startTime))
			}
		}
	}
}

// isolateMajority cuts all nodes but the last off from it, and returns them.
func isolateMajority(c *nodetest.Cluster) []*nodetest.Member {
	lost := slices.Clone(c.Nodes[:2])
	for _, member := range lost {
		member.IsStopAllowed = true
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, c.Nodes[2])
	}
	return lost
}

func recoverRanges(c *nodetest.Cluster) error {
	return recovery.Client{Router: c.Router, Deadline: c.GetDeadline()}.RecoverRanges(nil)
}

func TestFenceOfClusterOutlivesOwnerRecord(t *testing.T) {
	for faultName, addFault := range recordFaults {
		t.Run(faultName, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				c.CollectGarbage()
				name, sourceID, next := getOwnerName(c), c.ReadSystemState().ClusterID, c.StartEmptyCluster("next-")
				resumeNodes := pauseNodes(c, c.Nodes...)
				c.RequireNoError(recovery.Client{Router: next.Router}.RecoverCluster(sourceID, 0))
				addFault(c, name)
				resumeNodes()
				requireNoLeases(t, c, 30*time.Second, c.Nodes...)
				requireStopped(t, "recover cluster", c.Nodes...)
			})
		})
	}
}

func TestFenceOfRemovedMajorityOutlivesOwnerRecord(t *testing.T) {
	for faultName, addFault := range recordFaults {
		t.Run(faultName, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				name, lost, survivor := getOwnerName(c), isolateMajority(c), c.Nodes[2]
				resumeNodes := pauseNodes(c, lost...)
				c.RequireNoError(recoverRanges(c))
				c.KillNode(survivor)
				addFault(c, name)
				resumeNodes()
				requireNoLeases(t, c, 30*time.Second, lost...)
				for _, member := range lost {
					if !errors.Is(member.StopError, node.ErrRetired) {
						t.Errorf("%s has the stop error %v, expected its retirement", member.Address, member.StopError)
					}
				}
				c.Bucket.SetFaults(objstore.Faults{})
				c.StartNode(survivor)
				c.Sleep(30 * time.Second)
				c.RequireNoError(survivor.CheckServing())
			})
		})
	}
}

func TestTruncatedRecordDoesNotHideRollbackOfAllDisks(t *testing.T) {
	for _, hasSystemRange := range []bool{true, false} {
		runWithData(t, func(c *nodetest.Cluster) {
			name, restored := getOwnerName(c), c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
			c.PutValue("new value", "hot")
			c.Sleep(10 * time.Second)
			killNodes(c, c.Nodes...)
			if truncateObject(c, name); !hasSystemRange {
				restored.StopRanges(keyspace.SystemRangeID)
			}
			startNodes(restored, restored.Nodes...)
			requireHotKeyStatus(t, restored, 30*time.Second, kv.StatusRetry)
		})
	}
}

// interceptedStore calls beforePut, if it is set, before each put of the owner record.
type interceptedStore struct {
	objstore.Store
	beforePut *func()
}

func (s interceptedStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.beforePut != nil && strings.HasSuffix(name, "/owner") {
		(*s.beforePut)()
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestLateRecordOfLostLeaderDoesNotStopSurvivor(t *testing.T) {
	var beforePut func()
	wrapStore := func(store objstore.Store) objstore.Store { return interceptedStore{store, &beforePut} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("value", "hot")
		c.Sleep(5 * time.Second)
		name, leader := getOwnerName(c), c.FindSystemLeader()
		// The last record is withdrawn, and lands again just before the survivor's first.
		previous, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(3 * time.Second)
		killNodes(c, leader, c.Nodes[(slices.Index(c.Nodes, leader)+1)%len(c.Nodes)])
		late, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(errors.Join(err, c.Bucket.Put(name, previous, c.GetDeadline())))
		beforePut = func() {
			beforePut = nil
			c.RequireNoError(c.Bucket.Put(name, late, time.Time{}))
		}
		c.RequireNoError(recoverRanges(c))
		c.Sleep(30 * time.Second)
		requireHotKeyStatus(t, c, time.Second, kv.StatusOK)
	})
}
