package grouping_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

func (c cluster) newRecoveryClient() recovery.Client {
	return recovery.Client{Router: c.Router, Deadline: c.GetDeadline(), ReportLoss: func(string) {}}
}

func TestRestoreAndRecoveryKeepGroupsWhole(t *testing.T) {
	for name, copyCluster := range map[string]func(source, target cluster){
		"restore": func(source, target cluster) {
			options := backup.Options{Location: backup.DirectoryLocation(source.t.TempDir())}
			_, err := backup.Create(source.Router, options)
			source.RequireNoError(err)
			_, err = backup.Restore(target.Router, backup.RestoreOptions{Options: options})
			target.RequireNoError(err)
		},
		"recover cluster": func(source, target cluster) {
			source.TierAll()
			source.CollectGarbage()
			sourceID := source.ReadSystemState().ClusterID
			for _, member := range source.Nodes {
				source.KillNode(member)
			}
			target.RequireNoError(target.newRecoveryClient().RecoverCluster(sourceID, 0))
		},
	} {
		for _, hasSourceRule := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s with hasSourceRule=%t", name, hasSourceRule), func(t *testing.T) {
				runCluster(t, nodetest.Options{}, func(source cluster) {
					source.PutValue("5", "m/1/h5", "m/1/state")
					source.SplitAt("m/1/s")
					target := cluster{source.StartEmptyCluster("target"), t}
					if hasSourceRule {
						source.setRule(meterRule)
					} else {
						target.setRule(meterRule)
					}
					copyCluster(source, target)
					target.requireBoundaries("m/1/")
					target.requireWrite(newReport("3"), kv.StatusOK, stateSkipped)
					target.requireEntries("m/1/h3=3 m/1/h5=5 m/1/state=5")
				})
			})
		}
	}
}

func TestSpanRecoveryInvalidatesCachedVersion(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.requireWrite(newReport("9"), kv.StatusOK, 0)
		c.TierAll()
		pointID := c.CollectGarbage().PointID
		c.DeleteKeys("m/1/state")
		c.requireWrite(newReport("1"), kv.StatusOK, 0)
		c.RequireNoError(c.newRecoveryClient().RecoverSpan(keyspace.NewPrefixSpan("m/"), pointID))
		c.requireWrite(newReport("5"), kv.StatusOK, stateSkipped)
		c.requireEntries("m/1/h5=5 m/1/h9=9 m/1/state=9")
	})
}

func TestRangeRecoveryAppliesAtomicWriteOfLogTail(t *testing.T) {
	runWithRule(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c cluster) {
		c.requireWrite(newReport("5"), kv.StatusOK, 0)
		c.transferLeadership("m/1/", c.Nodes[0])
		_, rangeID := c.findLeader("m/1/")
		c.Sleep(time.Second)
		survivor, hasEntry := c.Nodes[2], false
		isWrite := func(entry consensus.Entry) bool { return rangestate.IsWriteBatch(entry.Data) }
		removeFilter := c.AddFilter(func(message nodetest.RaftMessage) (isLost bool) {
			if message.To == survivor && message.RangeID == rangeID {
				isLost, hasEntry = hasEntry, hasEntry || slices.ContainsFunc(message.Message.Entries, isWrite)
			}
			return isLost
		})
		c.requireWrite(newAtomic(newPut("m/1/h3", "3"), newNewerPut("m/1/state", "3"), kv.Mutation{Key: []byte("m/1/h5"), IsDelete: true}),
			kv.StatusOK, stateSkipped)
		c.Sleep(time.Second)
		capture, _ := survivor.GetHost().(recovery.Replicas).CaptureReplica(rangeID)
		if capture.View.Release(); !slices.ContainsFunc(capture.Checkpoint.Entries, isWrite) {
			t.Fatal("the survivor does not hold the write as an unapplied entry")
		}
		c.KillNode(c.Nodes[0])
		c.KillNode(c.Nodes[1])
		removeFilter()
		c.RequireNoError(c.newRecoveryClient().RecoverRanges(nil))
		c.requireEntries("m/1/h3=3 m/1/state=5")
		if len(c.ReadSystemState().KeyGroups) != 1 {
			t.Error("the rebuilt system range lacks the rule")
		}
	})
}
