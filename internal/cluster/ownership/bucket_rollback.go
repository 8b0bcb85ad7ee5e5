package ownership

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// leaderProbeInterval spaces the system leader's probes. It sends one only after an upload, so an idle cluster sends none.
const leaderProbeInterval = 30 * time.Second

// rollbackDetector notices that the system leader's bucket holds an earlier token than the cluster's has held. A token
// counts only once other members have found a later probe: the leader may have stored it in a copy that it alone used.
// It is thread-safe.
type rollbackDetector struct {
	// confirmedSequence is a system.OwnerSequence.
	confirmedSequence atomic.Uint64
	isSuspected       atomic.Bool
}

// observeRecord gets each record that differs from the last one that this process stored.
func (d *rollbackDetector) observeRecord(stored *ownerRecord, lastWritten system.OwnerToken) {
	// A put that failed may have stored lastWritten or any earlier repair, and a substitute's token is always an earlier one.
	if !stored.isSubstitute && !stored.IsRepair && stored.Token != lastWritten {
		d.isSuspected.Store(uint64(stored.Token.Sequence) < d.confirmedSequence.Load())
	}
}

func (c *bucketComparer) recordUpload(name string) {
	if strings.HasPrefix(name, manifest.GetObjectPrefix(c.ClusterID)) {
		c.hasSeenUpload.Store(true)
	}
}

func (c *bucketComparer) isSystemLeader() bool {
	replica, isFound := c.Host.GetReplica(keyspace.SystemRangeID)
	return isFound && replica.IsLeader
}

// confirmToken follows a probe that the witnesses have found. stored, which may be nil, precedes that probe.
func (c *bucketComparer) confirmToken(stored *ownerRecord) error {
	detector := c.rollback
	if stored == nil || !c.isSystemLeader() {
		detector.isSuspected.Store(false)
		return nil
	}
	// stored may be in a copy that this node has just left. The renewal reads and replaces the token of the probed bucket.
	if err := c.guard.RenewToken(c.Scheduler.Now().Add(maxWitnessTimeout)); err != nil {
		return err
	} else if !detector.isSuspected.Load() {
		detector.confirmedSequence.Store(uint64(stored.Token.Sequence))
		return nil
	}
	change := system.ChangeBucket{IsRolledBack: true, AcceptCount: c.getBucketIdentity().AcceptCount}
	if err := c.requestChange(change); err != nil {
		return err
	}
	detector.isSuspected.Store(false)
	return nil
}
