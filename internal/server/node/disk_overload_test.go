package node_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestWritesWaitAtDiskLimitOnlyWhileUploadsProgress(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const diskLimit = 8 * mebibyte
	limitDisk := func(_ int, member *nodetest.Member) { enforceDiskLimit(t, member, diskLimit) }
	runWithLoad(t, limitDisk, func(l *diskLoad) {
		isAtLimit := func() bool { return l.Nodes[0].GetHost().GetNodeLoad().IsAtDiskLimit }
		l.waitForWrites(diskLimit)
		l.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
		l.waitForWrites(diskLimit)
		l.WaitUntil("the writes outrun the uploads", isAtLimit)
		l.requireNoFailure()

		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.WaitUntil("a write is refused", func() bool { return l.statusCounts[kv.StatusDiskLimit] > 0 })
		if delay := l.lastRefusalTime.Sub(l.lastSuccessTime); delay > 5*time.Second {
			t.Errorf("the first refusal came %v after the last success, expected at most 5 s", delay)
		}
		l.Bucket.SetFaults(objstore.Faults{})
	})
}

// The first node reaches its limit shortly before the others, which have no lasting space either.
func TestLeadersStayWhileSimilarDisksWaitForUploads(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	const diskLimit = 8 * mebibyte
	limitDisk := func(nodeIndex int, member *nodetest.Member) {
		enforceDiskLimit(t, member, diskLimit+int64(nodeIndex)*diskLimit/20)
	}
	runWithLoad(t, limitDisk, func(l *diskLoad) {
		l.waitForWrites(diskLimit / 2)
		l.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
		l.WaitUntil("the writes outrun the uploads", func() bool { return l.Nodes[0].GetHost().GetNodeLoad().IsAtDiskLimit })
		l.waitForWrites(2 * diskLimit)
		l.requireNoFailure()
		if count := l.SumMetric("tierkv_tiering_edits_total", "upload", "refused"); count > 0 {
			t.Errorf("%v uploads were refused, expected none", count)
		}
		l.Bucket.SetFaults(objstore.Faults{})
	})
}

func TestLeadersStayWhileSimilarDisksFillInAnOutage(t *testing.T) {
	const diskLimit = 8 * mebibyte
	limitDisk := func(nodeIndex int, member *nodetest.Member) {
		enforceDiskLimit(t, member, diskLimit+int64(nodeIndex)*diskLimit/25)
	}
	runWithLoad(t, limitDisk, func(l *diskLoad) {
		l.readDelay = 500 * time.Millisecond
		l.Bucket.SetFaults(objstore.Faults{IsDown: true})
		l.waitForRefusal()
		for _, member := range l.Nodes {
			if count := member.GetHost().GetNodeLoad().LeaderCount; count < 2 {
				t.Errorf("node %d leads %d ranges, expected at least 2 as before", member.GetNodeID(), count)
			}
		}
		l.Bucket.SetFaults(objstore.Faults{})
		l.waitForWrites(diskLimit / 8)
	})
}
