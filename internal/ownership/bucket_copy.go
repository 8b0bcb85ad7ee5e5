package ownership

import (
	"cmp"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/system"
)

// watchForBucketCopy compares this node's bucket with the system leader's after the start, and after each term in
// which this node stored tokens, since a node with another bucket may have succeeded it before its own comparison.
func (r *renewer) watchForBucketCopy() {
	for {
		r.compareBuckets()
		for last := r.lastStored.Load(); r.lastStored.Load() == last; {
			r.Scheduler.Sleep(renewalInterval)
		}
	}
}

// compareBuckets returns once a new token of another node has appeared in this node's bucket. While that bucket holds
// an older token, one of the two is a copy, which the label cannot show, and this node stores no data.
func (r *renewer) compareBuckets() {
	getDeadline := func() time.Time { return r.Scheduler.Now().Add(retryTimeout) }
	// A recent copy may hold the first token that the leader reports.
	var firstSequence system.OwnerSequence
	for delay := renewalInterval; ; delay = min(delay+tickInterval, retryTimeout) {
		for !r.guard.IsOwner() || r.isSystemLeader() {
			r.Scheduler.Sleep(tickInterval)
		}
		// After an error, expected or actual is nil, which is no evidence.
		response, _ := router.CallRange(r.Router, getStatus, keyspace.SystemKey, kv.Empty{}, getDeadline())
		if expected := response.Stored; expected != nil && expected.NodeID != r.NodeID {
			firstSequence = cmp.Or(firstSequence, expected.Token.Sequence)
			switch actual, _, err := r.readRecord(ownerRecord{}, getDeadline); {
			case err != nil || actual == nil:
			case actual.Token.Sequence < expected.Token.Sequence:
				r.Objects.SetBucketConflict(fmt.Errorf("nodes %d and %d use different copies of the bucket; "+
					"restart both with one bucket", r.NodeID, expected.NodeID))
			case expected.Token.Sequence > firstSequence:
				r.Objects.SetBucketConflict(nil)
				r.Objects.SetUncompared(false)
				return
			}
		}
		r.Scheduler.Sleep(delay)
	}
}

func (r *renewer) isSystemLeader() bool {
	replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
	return isFound && replica.IsLeader
}
