package replica

import (
	"bytes"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/versioncache"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// versionSink is the rangestate.IgnoredWriteSink of a leader with a version cache.
type versionSink struct {
	*engine.Memtable
	replica *Replica
}

// IgnoreWrite keeps the version of a write without effect from counting as the stored one.
func (s *versionSink) IgnoreWrite(key []byte) {
	if s.replica.scope.Span.Contains(key) {
		s.replica.versions.RemoveKey(key)
	}
}

// decideFromVersions returns the mutations of call whose conditions fail, if the version cache decides them all.
func (r *Replica) decideFromVersions(call *kv.Call) (failed kv.MutationSet, isDecided bool) {
	if r.versions == nil || !call.Condition.IsNewer() {
		return 0, call.Condition == kv.ConditionNone
	}
	cursor := call.OpenMutations()
	for cursor.Next() {
		if cursor.Condition == kv.ConditionNone {
			continue
		}
		if cursor.Index > 0 && selectMutations(call, cursor.Key)&(1<<cursor.Index-1) != 0 {
			return 0, false
		}
		version := cursor.Value[:cursor.Condition.GetVersionSize()]
		switch r.versions.DecideWrite(cursor.Key, version) {
		case versioncache.DecisionUnknown:
			return 0, false
		case versioncache.DecisionNotNewer:
			if cursor.IsCorrecting && r.versions.HasVersion(cursor.Key, version) {
				return 0, false // Only the whole value tells a correction from a repetition.
			}
			failed |= 1 << cursor.Index
		}
	}
	return failed, true
}

// selectMutations returns the mutations of call that name key.
func selectMutations(call *kv.Call, key []byte) (selected kv.MutationSet) {
	cursor := call.OpenMutations()
	for cursor.Next() {
		if bytes.Equal(cursor.Key, key) {
			selected |= 1 << cursor.Index
		}
	}
	return selected
}

// updateVersions follows the addition of call to the batch.
func (r *Replica) updateVersions(call *kv.Call, skipped kv.MutationSet) {
	cursor := call.OpenMutations()
	for cursor.Next() {
		if !cursor.Condition.IsNewer() {
			r.versions.RemoveKey(cursor.Key)
		} else if !skipped.Contains(cursor.Index) {
			r.versions.RaiseVersion(cursor.Key, cursor.Value[:cursor.Condition.GetVersionSize()], len(r.writes.calls))
		}
	}
}

// storeVersion caches the result of a latch's lookup, if its call has a newest-wins put of that key.
func (r *Replica) storeVersion(latch *Latch, lookup *kv.Response) {
	cursor := latch.call.OpenMutations()
	for r.options.VersionBudget != nil && cursor.Next() {
		if cursor.Condition.IsNewer() && bytes.Equal(cursor.Key, latch.key) {
			if r.versions == nil {
				r.versions = versioncache.New(r.options.VersionBudget, r.state.Descriptor.Span)
			}
			r.versions.StoreLookup(latch.key, cursor.Condition.GetVersionSize(), lookup.Value, lookup.Status == kv.StatusOK)
			return
		}
	}
}

// HasVersions reports whether the replica has a version cache.
func (r *Replica) HasVersions() bool { return r.versions != nil }

// DropVersions frees the version cache.
func (r *Replica) DropVersions() {
	if r.versions != nil {
		r.versions.Clear()
		r.versions = nil
	}
}
