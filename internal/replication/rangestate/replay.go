package rangestate

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
)

// Step is the outcome of one log entry.
type Step struct {
	Position consensus.Position
	// Previous is the state before the entry, and Result.State the one after it.
	Previous *State
	Result
	// Refusal is the error for the proposer of a command that had no effect.
	Refusal error
	Effects []effect.Effect
	// IsAssumed is set after a merge in ReplayLog. The state that decided on the entry is then unknown, so the entry
	// counts as accepted, and both states are the one before the merge.
	IsAssumed bool
}

// ApplyEntry is the one interpreter of log entries. It changes deduplicator, but not state. A replica passes its write
// batches straight to ApplyWriteBatch, to which this function only adds a copy of the writes' slices.
// An error wraps codec.ErrCorrupt, and may leave deduplicator partly changed.
func ApplyEntry(state *State, deduplicator *Deduplicator, entry consensus.Entry) (Step, error) {
	step := newStep(state, entry)
	if len(entry.Data) == 0 {
		return step, nil
	}
	if IsWriteBatch(entry.Data) {
		return step, step.applyWrites(state, deduplicator, entry.Data)
	}
	command, err := DecodeCommand(entry.Data)
	if err != nil {
		return step, err
	}
	step.applyCommand(deduplicator, command)
	step.requireInvariants(command)
	return step, nil
}

func newStep(state *State, entry consensus.Entry) Step {
	return Step{Position: consensus.Position{Index: entry.Index, Term: entry.Term}, Previous: state, Result: Result{State: state}}
}

// writeList is the Sink of ApplyEntry.
type writeList []effect.Write

func (l *writeList) Put(key, value []byte) { *l = append(*l, effect.Write{Key: key, Value: value}) }
func (l *writeList) Delete(key []byte)     { *l = append(*l, effect.Write{Key: key, IsDelete: true}) }

func (s *Step) applyWrites(state *State, deduplicator *Deduplicator, data []byte) error {
	var writes writeList
	scope := state.GetWriteScope()
	_, err := ApplyWriteBatch(&scope, deduplicator, data, &writes, nil)
	if len(writes) > 0 {
		s.Effects = []effect.Effect{effect.KeysWritten{Writes: writes}}
	}
	return err
}

func (s *Step) applyCommand(deduplicator *Deduplicator, command *Command) {
	if command.DeleteRange != nil {
		status, next := ApplyDeleteRange(s.Previous, deduplicator, command.DeleteRange)
		s.Refusal = (&kv.Response{Status: status}).GetError()
		// A repeated deletion succeeds without a next state.
		if next != nil {
			s.State, s.Effects = next, command.ListEffects()
		}
		return
	}
	s.Result, s.Refusal = Apply(s.Previous, command, s.Position.Index, s.Position.Term)
	if s.Refusal != nil {
		return
	}
	s.Effects = command.ListEffects()
	// Several commands seal, some only in certain states.
	if s.State.OpenGeneration != s.Previous.OpenGeneration {
		s.Effects = append(s.Effects, effect.GenerationSealed{Generation: s.Previous.OpenGeneration})
	}
}

// assumeEntry is ApplyEntry for an entry whose state is unknown. It omits only repeated and expired attempts.
func assumeEntry(state *State, deduplicator *Deduplicator, entry consensus.Entry) (Step, error) {
	step := newStep(state, entry)
	step.IsAssumed = true
	unrestricted := NewState(keyspace.Descriptor{Span: keyspace.UserSpan})
	if len(entry.Data) == 0 {
		return step, nil
	}
	if IsWriteBatch(entry.Data) {
		return step, step.applyWrites(unrestricted, deduplicator, entry.Data)
	}
	command, err := DecodeCommand(entry.Data)
	if err != nil {
		return step, err
	}
	if command.DeleteRange != nil {
		unrestricted.Descriptor.Epoch = command.DeleteRange.Epoch
		if _, next := ApplyDeleteRange(unrestricted, deduplicator, command.DeleteRange); next == nil {
			return step, nil
		}
	}
	step.Effects = command.ListEffects()
	return step, nil
}

// Verdict is a consumer's decision on an entry that may be uncommitted.
type Verdict uint8

const (
	// AcceptEntry continues from the state after the entry.
	AcceptEntry Verdict = iota
	// SkipEntry continues from the state before the entry, without its remaining effects.
	SkipEntry
	// StopReplay ends with the state before the entry.
	StopReplay
)

// EffectHandler receives the effects of ReplayLog in order. An error ends the replay.
type EffectHandler func(step *Step, change effect.Effect) (Verdict, error)

// ReplayResult is the end of a replay.
type ReplayResult struct {
	// State follows the last accepted entry, or precedes the first accepted merge.
	State *State
	// UnusedStamp is above the stamp of every write that the replica has applied, or that the replay has seen.
	UnusedStamp kv.DeduplicationTime
}

// ReplayLog interprets the entries that follow a replica's state and encoded Deduplicator, and changes no replica.
// A leader may have acknowledged any of them, or a later leader may have replaced them. After an error, the result
// covers the entries before it.
func ReplayLog(state *State, deduplication []byte, entries []consensus.Entry, handle EffectHandler) (ReplayResult, error) {
	result := ReplayResult{State: state}
	deduplicator, err := DecodeDeduplicator(deduplication)
	if err != nil {
		return result, err
	}
	interpretEntry := ApplyEntry
	for _, entry := range entries {
		step, err := interpretEntry(result.State, deduplicator, entry)
		if err != nil {
			return result, fmt.Errorf("entry %d of range %d: %w", entry.Index, state.Descriptor.ID, err)
		}
		verdict, err := step.deliverEffects(handle)
		if err != nil {
			return result, err
		}
		if verdict == StopReplay {
			break
		}
		if verdict == SkipEntry {
			continue
		}
		result.State = step.State
		if step.NeedsRight {
			// The state before the merge would refuse the writes and deletions of the absorbed keys.
			interpretEntry = assumeEntry
		}
	}
	result.UnusedStamp = deduplicator.GetUnusedStamp()
	return result, nil
}

func (s *Step) deliverEffects(handle EffectHandler) (Verdict, error) {
	for _, change := range s.Effects {
		if verdict, err := handle(s, change); err != nil || verdict != AcceptEntry {
			return verdict, err
		}
	}
	return AcceptEntry, nil
}
