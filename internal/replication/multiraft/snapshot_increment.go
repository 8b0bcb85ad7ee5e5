package multiraft

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// An incremental snapshot keeps the tables of the receiver's last checkpoint, and adds those of the sender that may
// have later writes. Both lists then hold a suffix of each key's writes, and together leave no gap (I2).

var errBaseUnusable = errors.New("the tables that a snapshot would keep are damaged or in conflict")

// snapshotBase is what a snapshot keeps.
type snapshotBase struct {
	hot replicarecord.Hot
	// version holds the tables of hot.
	version *engine.Version
	// isIncrement is set unless hot is the result of planRetention.
	isIncrement bool
}

// describeIncrements lets the receiver of offer select an increment.
func (o *raftSnapshotOffer) describeIncrements(additiveSince keyspace.LogIndex) {
	o.AdditiveSince, o.LastIndexes = additiveSince, make([]keyspace.LogIndex, len(o.Hot.References))
	for i := range o.Hot.References {
		o.LastIndexes[i] = o.Hot.References[i].LastIndex
	}
}

// planIncrement returns the references to copy and the base to put them on, or a nil base if the replica needs all of
// offer. The caller releases the base's version.
func (s *hostedReplica) planIncrement(offer *raftSnapshotOffer) (newer []engine.Reference, base *snapshotBase) {
	if offer.AdditiveSince == 0 || len(offer.LastIndexes) != len(offer.Hot.References) {
		return nil, nil
	}
	offered, span := slices.Clone(offer.Hot.References), offer.State.Descriptor.Span
	for i := range offered {
		offered[i].LastIndex = offer.LastIndexes[i]
	}
	var needsFlush bool
	selectBase := func(r *replica.Replica) {
		if !r.CanCombineTables() || r.GetApplied().Index < offer.AdditiveSince || s.durableState == nil {
			return
		}
		position, generation := consensus.Position{Index: s.durableIndex, Term: s.durableTerm}, s.durableState.OpenGeneration
		if needsFlush = position.Index < offer.AdditiveSince; needsFlush {
			return
		}
		hot := r.GetDurableHot()
		newer = offered[:hotlist.CountNewer(offered, position.Index, generation)]
		if s.durableState.Descriptor.Span == span && replica.PrecedesPosition(position, offer.Applied, offer.TermStarts) &&
			keyspace.Generation(offer.Hot.GetEvictedGenerations().FindMax(span)) < generation &&
			hotlist.IsSelfContained(newer, offer.Hot.Deletions) && !engine.HasOverflowTable(hot.Version.GetReferences()) {
			base = &snapshotBase{hot: newHotRecord(r, hot), version: hot.Version.Acquire(), isIncrement: true}
			if keyspace.Generation(offer.Hot.UnverifiedGenerations.FindMax(span)) >= generation {
				base.hot.AddUnverified(offer.Hot.UnverifiedGenerations, &offer.Hot)
			}
		}
	}
	m := s.worker.manager
	if s.runWithReplica(selectBase); needsFlush && m.flushReplicas(m.Scheduler.NewYielder(), s) == nil {
		s.runWithReplica(selectBase)
	}
	return newer, base
}

// addTables returns the base with imported as its newest references.
func (b *snapshotBase) addTables(imported []engine.Reference) replicarecord.Hot {
	hot := b.hot
	hot.References = slices.Concat(imported, hot.References)
	for i := range imported {
		hot.References[i].LastDeletion = hot.Deletions.GetLast()
	}
	return hot
}
