// Package lostwrites loads the lines of an export of lost writes. Nothing tells whether such a write precedes or
// follows the cluster's own writes of its key, so a line is applied only if that undoes none of them.
package lostwrites

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxChunkLength bounds the requests in flight, and the values that their gets return.
const maxChunkLength = 256

// Conflict says what a lost write could undo. The zero value is no conflict.
type Conflict string

// The values of Conflict.
const (
	// ConflictChanged means that the key has another value.
	ConflictChanged Conflict = "changed"
	// ConflictDeleted means that the key is absent, and may have been deleted or have expired.
	ConflictDeleted Conflict = "deleted"
	// ConflictUnreadable means that the key's newest write may be in a damaged object.
	ConflictUnreadable Conflict = "unreadable"
)

// Conflicts lists the values of Conflict.
var Conflicts = []Conflict{ConflictChanged, ConflictDeleted, ConflictUnreadable}

// Result is the outcome of one lost write.
type Result struct {
	// Response is a success for a skipped write too.
	Response kv.Response
	// SkipReason is set if the write was not sent because of a conflict.
	SkipReason Conflict
}

// Loader applies the lost writes of one input, in order.
type Loader struct {
	router *router.Router
	forced []Conflict
	// ownStates maps the hash of each key that the loader has written to hashState of that write. A later line of the
	// input is newer, so it may replace that.
	ownStates map[uint64]uint64
}

// NewLoader returns a loader that applies a write in spite of the conflicts in forced.
func NewLoader(r *router.Router, forced []Conflict) *Loader {
	return &Loader{router: r, forced: forced, ownStates: map[uint64]uint64{}}
}

// keyState is what the cluster has of a lost write's key.
type keyState struct {
	// status is that of a get: kv.StatusOK, kv.StatusNotFound, or kv.StatusFailed for a damaged object.
	status kv.Status
	value  []byte
	// hasHistory is set if the key is absent, and may have been written before.
	hasHistory bool
	// isOwn is set if an earlier line of the input has left this state.
	isOwn bool
}

func hashState(isPresent bool, value []byte) uint64 {
	if !isPresent {
		return 0
	}
	return xxh3.Hash(value) | 1
}

// hasEffectOf reports whether write would change nothing.
func (s *keyState) hasEffectOf(write *kv.Request) bool {
	if write.Kind == kv.KindDelete {
		return s.status == kv.StatusNotFound
	}
	return s.status == kv.StatusOK && bytes.Equal(s.value, write.Value)
}

// findConflict returns what a write that changes the state could undo.
func (s *keyState) findConflict() Conflict {
	switch {
	case s.status == kv.StatusFailed:
		return ConflictUnreadable
	case s.isOwn:
		return ""
	case s.status == kv.StatusOK:
		return ConflictChanged
	case s.hasHistory:
		return ConflictDeleted
	}
	return ""
}

// addCondition makes write fail if a client changes the state first.
func (s *keyState) addCondition(write *kv.Request) {
	switch s.status {
	case kv.StatusOK:
		write.Condition, write.Expected = kv.ConditionEquals, append([]byte{}, s.value...)
	case kv.StatusNotFound:
		write.Condition = kv.ConditionAbsent
	}
}

// LoadWrites takes unconditional puts and deletions of distinct keys, and returns the result of each.
func (l *Loader) LoadWrites(writes []kv.Request, deadline time.Time) (results []Result) {
	for chunk := range slices.Chunk(writes, maxChunkLength) {
		results = append(results, l.loadChunk(chunk, deadline)...)
	}
	return results
}

func (l *Loader) loadChunk(writes []kv.Request, deadline time.Time) []Result {
	states, err := l.readStates(writes, deadline)
	if err != nil {
		return slices.Repeat([]Result{{Response: kv.NewErrorResponse(err)}}, len(writes))
	}
	results, isSent := make([]Result, len(writes)), make([]bool, len(writes))
	_ = sched.RunParallel(l.router.GetScheduler(), len(writes), len(writes), func(index int) error {
		write, state := writes[index], &states[index]
		if state.hasEffectOf(&write) {
			return nil
		}
		if conflict := state.findConflict(); conflict != "" && !slices.Contains(l.forced, conflict) {
			results[index].SkipReason = conflict
			return nil
		}
		state.addCondition(&write)
		results[index].Response, isSent[index] = l.router.Execute(write, deadline), true
		return nil
	})
	for index, write := range writes {
		if isSent[index] && results[index].Response.Status == kv.StatusOK {
			l.ownStates[xxh3.Hash(write.Key)] = hashState(write.Kind == kv.KindPut, write.Value)
		}
	}
	return results
}

// readStates fails if the cluster does not answer for one of the keys.
func (l *Loader) readStates(writes []kv.Request, deadline time.Time) ([]keyState, error) {
	states := make([]keyState, len(writes))
	err := sched.RunParallel(l.router.GetScheduler(), len(writes), len(writes), func(index int) error {
		key := writes[index].Key
		response := l.router.Execute(kv.Request{Kind: kv.KindGet, Key: key}, deadline)
		if !slices.Contains([]kv.Status{kv.StatusOK, kv.StatusNotFound, kv.StatusFailed}, response.Status) {
			return response.GetError()
		}
		ownState, wasWritten := l.ownStates[xxh3.Hash(key)]
		isOwn := wasWritten && ownState == hashState(response.Status == kv.StatusOK, response.Value)
		states[index] = keyState{status: response.Status, value: response.Value, isOwn: isOwn}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var absentKeys []keyspace.Key
	for index, write := range writes {
		if states[index].status == kv.StatusNotFound && write.Kind == kv.KindPut {
			absentKeys = append(absentKeys, keyspace.Key(write.Key))
		}
	}
	hasHistory, err := findHistory(l.router, absentKeys, deadline)
	for index, write := range writes {
		states[index].hasHistory = hasHistory[keyspace.Key(write.Key)]
	}
	return states, err
}
