package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Each split adds checkpoint records, so a series of splits at the disk limit would exceed it (I12).
func TestAutomaticSplitsWaitForDiskSpace(t *testing.T) {
	const limit = 8 * mebibyte
	runWithLoad(t, func(_ int, member *nodetest.Member) { enforceDiskLimit(t, member, limit) }, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForRefusal()
		l.stopWriters()
		l.SetSetting("split_size", "256KiB")
		l.SetSetting("auto_split", "true")
		l.Sleep(10 * time.Second)
		if count := len(l.ListRanges()); count != rangeCount {
			t.Errorf("the nodes have %d ranges at their disk limit, expected %d as before", count, rangeCount)
		}
		l.Bucket.SetFaults(objstore.Faults{})
		l.startWriters()
		l.WaitUntil("a range splits", func() bool { return len(l.ListRanges()) > rangeCount })
	})
}

func TestManualSplitsStayWithinDiskLimit(t *testing.T) {
	for name, largeNodeCount := range map[string]int{"equal disks": 0, "small minority": 2} {
		t.Run(name, func(t *testing.T) {
			runWithLoad(t, func(nodeIndex int, member *nodetest.Member) {
				limit := int64(8 * mebibyte)
				if nodeIndex < largeNodeCount {
					limit *= 2
				}
				enforceDiskLimit(t, member, limit)
			}, func(l *diskLoad) {
				l.Bucket.SetFaults(objstore.Faults{IsDown: true})
				l.waitForRefusal()
				var key keyspace.Key
				var err error
				for index := 0; err == nil && !t.Failed(); index++ {
					key = keyspace.Key(fmt.Sprintf("%d/%d", index%rangeCount, 1000+index))
					err = admin.SplitKeys(l.Router, []keyspace.Key{key}, l.GetDeadline())
				}
				if kv.GetStatus(err) != kv.StatusDiskLimit {
					t.Errorf("the splits ended with the error %v, expected StatusDiskLimit", err)
				}
				l.Bucket.SetFaults(objstore.Faults{})
				l.WaitUntil("the refused split succeeds", func() bool { return admin.SplitKeys(l.Router, []keyspace.Key{key}, l.GetDeadline()) == nil })
			})
		})
	}
}
