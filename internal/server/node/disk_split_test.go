package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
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
