package lastcopy

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A detached copy is the content of a replica that had to make way for a snapshot, although it may be the last copy of
// other keys (I15). It belongs to no Raft group, and only a range recovery reads it.

// detachedPrefix begins the key of a detachedRecord, which ends in the range's ID and epoch.
const detachedPrefix = "detached-"

type detachedRecord struct {
	State         *rangestate.State  `cbor:"1,keyasint"`
	Applied       consensus.Position `cbor:"2,keyasint"`
	Deduplication []byte             `cbor:"3,keyasint,omitempty"`
	// Entries is the encoded log after Applied.
	Entries []byte            `cbor:"4,keyasint,omitempty"`
	Hot     replicarecord.Hot `cbor:"5,keyasint"`
}

type detachedCopy struct {
	detachedRecord
	entries []consensus.Entry
	version *engine.Version
}

type detachedCopies struct {
	// mutex guards byKey, and orders the changes of the records.
	mutex *sched.Mutex
	byKey map[string]*detachedCopy
}

func newDetachedCopy(record detachedRecord) (*detachedCopy, error) {
	if record.State == nil {
		return nil, fmt.Errorf("%w: a detached copy has no state", codec.ErrCorrupt)
	}
	reader := codec.NewReader(record.Entries)
	entries := consensus.ReadEntries(&reader, nil)
	return &detachedCopy{detachedRecord: record, entries: entries}, reader.GetError()
}

// loadRecords returns the copies, to which the caller must give their versions.
func (d *detachedCopies) loadRecords(records map[string][]byte) ([]*detachedCopy, error) {
	for key, value := range records {
		if !strings.HasPrefix(key, detachedPrefix) {
			continue
		}
		var record detachedRecord
		err := codec.Unmarshal(value, &record)
		if err == nil {
			d.byKey[key], err = newDetachedCopy(record)
		}
		if err != nil {
			return nil, fmt.Errorf("checkpoint record %q: %w", key, err)
		}
	}
	return d.listCopies(), nil
}

// listCopies returns the copies of later epochs first.
func (d *detachedCopies) listCopies() []*detachedCopy {
	return slices.SortedFunc(maps.Values(d.byKey), func(a, b *detachedCopy) int {
		left, right := &a.State.Descriptor, &b.State.Descriptor
		return cmp.Or(cmp.Compare(right.Epoch, left.Epoch), cmp.Compare(left.ID, right.ID))
	})
}

// DetachCopy durably stores a copy of a replica. It shares the replica's tables, and omits those that are uploaded
// and the log after lastIndex.
func (k *Keeper) DetachCopy(holder Replica, lastIndex keyspace.LogIndex) error {
	k.detached.mutex.Lock()
	defer k.detached.mutex.Unlock()
	capture := holder.CaptureData(nil)
	if capture == nil {
		return nil
	}
	defer capture.View.Release()
	saved := &capture.Checkpoint
	rangeID := saved.RangeID
	key := fmt.Sprintf("%s%d-%d", detachedPrefix, rangeID, saved.State.Descriptor.Epoch)
	entries := saved.Entries
	count := slices.IndexFunc(entries, func(entry consensus.Entry) bool { return entry.Index > lastIndex })
	if count >= 0 {
		entries = entries[:count]
	}
	record := detachedRecord{
		State: saved.State, Applied: saved.Applied, Deduplication: saved.Deduplication,
		Entries: consensus.AppendEntries(nil, entries),
	}
	previous := k.detached.byKey[key]
	if previous != nil && previous.Applied == record.Applied && bytes.Equal(previous.Entries, record.Entries) {
		return nil
	}
	hot, closeFile, err := k.Host.StorePendingTables(capture.View)
	if err != nil {
		return fmt.Errorf("store a copy of range %d: %w", rangeID, err)
	}
	defer closeFile()
	record.Hot = hot
	detached, err := newDetachedCopy(record)
	if err != nil {
		return err
	}
	detached.version = k.engine.NewVersion(record.Hot.References)
	k.Host.CommitRecords(checkpoint.Change{Key: key, Value: codec.Marshal(&record)})
	if k.detached.byKey[key] = detached; previous != nil {
		previous.version.Release()
	} else {
		k.startDetachedRemoval(key, saved.State.Descriptor.Span)
	}
	k.Logger.Info("keeping a copy of a replica that missed a split until majorities serve its keys",
		"range", rangeID, "span", saved.State.Descriptor.Span)
	return nil
}

// startDetachedRemoval removes the copy with the given key once majorities serve all of its span.
func (k *Keeper) startDetachedRemoval(key string, span keyspace.Span) {
	k.Scheduler.Go(func() {
		for isServed := false; !isServed; isServed = k.CheckServed(span) == nil {
			k.Scheduler.Sleep(k.MaintenanceInterval)
			if err := k.moveDetachedTables(key); err != nil {
				k.Logger.Warn("cannot move the tables of a detached copy to the bucket", "error", err)
			}
		}
		k.detached.mutex.Lock()
		defer k.detached.mutex.Unlock()
		k.Host.CommitRecords(checkpoint.Change{Key: key})
		k.detached.byKey[key].version.Release()
		delete(k.detached.byKey, key)
	})
}

// moveDetachedTables moves a copy's tables to the bucket while the disk is at its limit. No upload frees them, and the
// range that displaced the copy needs this node's space for its writes.
func (k *Keeper) moveDetachedTables(key string) error {
	for k.Disk.GetState() >= diskbudget.AtLimit {
		k.detached.mutex.Lock()
		version := k.detached.byKey[key].version.Acquire()
		k.detached.mutex.Unlock()
		hasMoved, err := k.Host.MoveTablesToOverflow(version, func(copies replicarecord.TableCopies) {
			k.relocateDetachedTables(key, copies)
		})
		version.Release()
		if err != nil || !hasMoved {
			return err
		}
	}
	return nil
}

func (k *Keeper) relocateDetachedTables(key string, copies replicarecord.TableCopies) {
	k.detached.mutex.Lock()
	defer k.detached.mutex.Unlock()
	detached := k.detached.byKey[key]
	if !detached.Hot.RelocateTables(copies) {
		return
	}
	previous := detached.version
	detached.version = k.engine.NewVersion(detached.Hot.References)
	k.Host.CommitRecords(checkpoint.Change{Key: key, Value: codec.Marshal(&detached.detachedRecord)})
	previous.Release()
}

// resumeDetachedRemovals calls startDetachedRemoval for the copies of an earlier process.
func (k *Keeper) resumeDetachedRemovals() {
	k.detached.mutex.Lock()
	defer k.detached.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(k.detached.byKey)) {
		k.startDetachedRemoval(key, k.detached.byKey[key].State.Descriptor.Span)
	}
}

// CaptureDetachedCopies is the method of recovery.Replicas.
func (k *Keeper) CaptureDetachedCopies(span keyspace.Span) (captures []replica.Capture) {
	k.detached.mutex.Lock()
	defer k.detached.mutex.Unlock()
	for _, detached := range k.detached.listCopies() {
		if state := detached.State; state.Descriptor.Span.Overlaps(span) {
			record := detached.Hot
			record.DistrustEarlierRelease(state)
			hot := detached.version.Acquire().AttachDeletions(record.Deletions)
			view := replica.View{State: state, Hot: hot, EvictedGenerations: record.EvictedGenerations}
			view.HideUnverified(record.UnverifiedGenerations, record.DiffersFromBucket)
			captures = append(captures, replica.Capture{
				Checkpoint: replica.Checkpoint{
					RangeID: state.Descriptor.ID, State: state, Applied: detached.Applied,
					Deduplication: detached.Deduplication, Entries: detached.entries,
				},
				View: view,
			})
		}
	}
	return captures
}
