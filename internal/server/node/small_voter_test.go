package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

const tailPrefix = "tail/"

// growLogTail offers the leader byteCount bytes of writes that cannot commit, since the first range's messages of
// lostKind are lost until restoreMessages is called.
func (c outageCluster) growLogTail(byteCount int, lostKind consensus.MessageKind) (restoreMessages func()) {
	restoreMessages = c.AddFilter(func(m nodetest.RaftMessage) bool {
		// Without its rejection, a follower would never get an entry that arrived out of order.
		return m.RangeID == keyspace.FirstUserRangeID && m.Message.Kind == lostKind && !m.Message.IsRejected
	})
	writeCount := byteCount / valueSize
	c.RequireNoError(sched.RunParallel(c, writeCount, writeCount, func(index int) error {
		if lostKind == consensus.MessageAppendResponse {
			// After a reordering the leader waits for an acknowledgement, and no majority would get the rest.
			c.Sleep(time.Duration(index) * 2 * time.Millisecond)
		}
		put := kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, tailPrefix, index), Value: getValue(index)}
		c.Router.Execute(put, c.Now().Add(time.Second))
		return nil
	}))
	return restoreMessages
}

// restartWithLogTail restarts the leader with entries that the follower lacks, and requires that the two accept writes.
func (c outageCluster) restartWithLogTail(offeredBytes int, setLimit func()) {
	c.KillNode(c.third)
	restoreMessages := c.growLogTail(offeredBytes, consensus.MessageAppend)
	c.KillNode(c.leader)
	c.KillNode(c.follower)
	restoreMessages()
	setLimit()
	c.StartNode(c.follower)
	c.StartNode(c.leader)
	c.WaitUntil("a write succeeds", func() bool {
		request := kv.Request{Kind: kv.KindDelete, Key: []byte("absent")}
		return c.Router.Execute(request, c.Now().Add(time.Second)).Status == kv.StatusOK
	})
	c.DeleteRange(keyspace.NewPrefixSpan(tailPrefix))
	c.RequireContents()
}

// After a restart the leader's entries are inherited, and commit only once the follower stores all of them.
func TestSmallVoterStoresInheritedEntries(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ offeredBytes, finalDiskBytes int }{
		"more writes than its disk holds": {followerDiskBytes, followerDiskBytes},
		"a limit that falls":              {followerDiskBytes / 20, followerDiskBytes / 4},
	} {
		t.Run(name, func(t *testing.T) {
			runDuringOutage(t, 128*followerDiskBytes, func(c outageCluster) {
				c.Bucket.SetFaults(objstore.Faults{})
				c.PutValue("value", "old")
				c.restartWithLogTail(test.offeredBytes, func() { enforceDiskLimit(t, c.follower, int64(test.finalDiskBytes)) })
			})
		})
	}
}

// The inherited entries alone are as large as the new limit.
func TestLoweredLimitTakesEffectAfterInheritedEntries(t *testing.T) {
	const finalDiskBytes = followerDiskBytes / 8
	runDuringOutage(t, 128*followerDiskBytes, func(c outageCluster) {
		c.Bucket.SetFaults(objstore.Faults{})
		c.KillNode(c.follower)
		enforceDiskLimit(t, c.follower, 16*finalDiskBytes)
		c.StartNode(c.follower)
		c.Sleep(5 * time.Second)
		c.PutValue("value", "old")
		c.restartWithLogTail(finalDiskBytes, func() { c.follower.DiskLimit = finalDiskBytes })
		c.WaitUntil("the follower is within its new limit", func() bool {
			return c.follower.Disk.GetAllocatedBytes() <= finalDiskBytes
		})
	})
}

func measureDirectory(member *nodetest.Member, directory string) (byteCount int64) {
	for _, file := range member.Disk.ListFiles() {
		if strings.HasPrefix(file.Name, directory+"/") {
			byteCount += file.AllocatedBytes
		}
	}
	return byteCount
}

// The other range writes more than the follower's disk holds, so the WAL is freed several times around the tail.
func TestUncommittedEntriesOutliveTheirWALSegments(t *testing.T) {
	const tailBytes = followerDiskBytes / 32
	runDuringOutage(t, 8*followerDiskBytes, func(c outageCluster) {
		c.Bucket.SetFaults(objstore.Faults{})
		c.SplitAt("u")
		restoreMessages := c.growLogTail(tailBytes, consensus.MessageAppendResponse)
		putRandomValues(c.Cluster, "u", 3*followerDiskBytes/2)
		for _, member := range c.Nodes {
			if byteCount := measureDirectory(member, "checkpoints"); byteCount > tailBytes {
				t.Errorf("%s has %d bytes of checkpoints, expected less than the tail", member.Address, byteCount)
			}
			c.CutPower(member)
		}
		restoreMessages()
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		for index := range tailBytes / valueSize {
			c.RequireNoError(checkRead(index, kv.StatusOK, c.GetKey(fmt.Sprint(tailPrefix, index))))
		}
	})
}
