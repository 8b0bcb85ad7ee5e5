package node_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// A node keeps space for its caches, for the copies of admitted writes, and for the entries that commit an upload.
func TestKnownIssueWritesStopBelowDiskLimit(t *testing.T) {
	const limit = 8 * mebibyte
	runWithLoad(t, func(_ int, member *nodetest.Member) { enforceDiskLimit(t, member, limit) }, func(l *diskLoad) {
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForRefusal()
		var largestBytes int64
		for _, member := range l.Nodes {
			largestBytes = max(largestBytes, member.Disk.GetAllocatedBytes())
		}
		l.Bucket.SetFaults(objstore.Faults{})
		t.Logf("writes are refused at %d%% of the limit", 100*largestBytes/limit)
		testcheck.ExpectFailure(t, largestBytes < limit*95/100, "writes are refused although 5% of the disk limit is unused")
	})
}
