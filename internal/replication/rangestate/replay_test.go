package rangestate

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
)

func encodeWrites(horizon kv.DeduplicationTime, sequence uint64, keys ...string) []byte {
	batch := BeginWriteBatch(nil, horizon)
	for index, key := range keys {
		id := kv.OperationID{Client: sequence, Sequence: uint64(index)}
		batch = AppendWrite(batch, Write{ID: id, DeduplicationTime: 1000, Kind: WritePut, Key: []byte(key), Value: []byte("v")})
	}
	return batch
}

func encodeDeletion(sequence uint64, start, end keyspace.Key) []byte {
	deleted := newDeleteRange(sequence, start, end)
	deleted.IsNumbered = true
	return EncodeCommand(&Command{DeleteRange: &deleted})
}

// replayEntries returns the effects as text. verdicts has those other than AcceptEntry, by the index of their entry.
func (r *testRange) replayEntries(verdicts map[keyspace.LogIndex]Verdict, entryData ...[]byte) (*State, []string) {
	var entries []consensus.Entry
	for index, data := range entryData {
		entries = append(entries, consensus.Entry{Index: keyspace.LogIndex(index + 1), Term: 1, Data: data})
	}
	var descriptions []string
	result, err := ReplayLog(r.State, new(Deduplicator).AppendEncoded(nil), entries, func(step *Step, change effect.Effect) (Verdict, error) {
		description := fmt.Sprintf("%T%v", change, change)
		if written, isWrite := change.(effect.KeysWritten); isWrite {
			description = "put"
			for _, write := range written.Writes {
				description += " " + string(write.Key)
			}
		}
		descriptions = append(descriptions, strings.TrimPrefix(description, "effect."))
		return verdicts[step.Position.Index], nil
	})
	if err != nil {
		r.t.Fatal(err)
	}
	return result.State, descriptions
}

func TestEveryCommandDeclaresItsEffects(t *testing.T) {
	for field := range reflect.TypeFor[Command]().Fields() {
		var command Command
		if value := reflect.ValueOf(&command).Elem().FieldByIndex(field.Index); field.Type.Kind() == reflect.Bool {
			value.SetBool(true)
		} else {
			value.Set(reflect.New(field.Type.Elem()))
		}
		if violation := invariant.CatchViolation(func() { command.ListEffects() }); violation != nil {
			t.Errorf("ListEffects has no case for Command.%s", field.Name)
		}
	}
}

func TestReplayDeliversOnlyEffectsOfAcceptedEntries(t *testing.T) {
	seal := EncodeCommand(&Command{Seal: &Seal{Generation: 1}})
	split := EncodeCommand(new(newTestRange(t).planSplit("m")))
	const deleted = `SpanDeleted{["b", "c")}`
	for name, test := range map[string]struct {
		entries  [][]byte
		verdicts map[keyspace.LogIndex]Verdict
		expected []string
	}{
		"empty entry and batch": {entries: [][]byte{nil, encodeWrites(0, 1)}},
		"repeated write":        {entries: [][]byte{encodeWrites(0, 1, "b"), encodeWrites(0, 1, "b", "c")}, expected: []string{"put b", "put c"}},
		"repeated deletion":     {entries: [][]byte{encodeDeletion(1, "b", "c"), encodeDeletion(1, "b", "c")}, expected: []string{deleted}},
		"expired deletion":      {entries: [][]byte{encodeWrites(500, 1), encodeDeletion(1, "b", "c")}},
		"refused seal":          {entries: [][]byte{seal, seal}, expected: []string{"GenerationSealed{1}"}},
		"seal of a snapshot": {
			entries:  [][]byte{EncodeCommand(&Command{SnapshotBarrier: &SnapshotBarrier{ID: 1}})},
			expected: []string{"OperationBegun{}", "GenerationSealed{1}"},
		},
		"write after a split": {entries: [][]byte{split, encodeWrites(0, 1, "b", "x")}, expected: []string{"RangeSplit{}", "put b"}},
		"skipped split": {
			entries: [][]byte{split, encodeWrites(0, 1, "b", "x")}, verdicts: map[keyspace.LogIndex]Verdict{1: SkipEntry},
			expected: []string{"RangeSplit{}", "put b x"},
		},
		"stop": {
			entries: [][]byte{seal, encodeWrites(0, 1, "b")}, verdicts: map[keyspace.LogIndex]Verdict{1: StopReplay},
			expected: []string{"GenerationSealed{1}"},
		},
	} {
		r := newTestRange(t)
		state, actual := r.replayEntries(test.verdicts, test.entries...)
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the effects are %q, expected %q", name, actual, test.expected)
		}
		if test.verdicts != nil && state != r.State {
			t.Errorf("%s: the state is %+v, expected the one before the entry", name, state)
		}
	}
}

func TestReplayContinuesWithTheKeysOfAMerge(t *testing.T) {
	left := newTestRange(t)
	attempt := left.prepareMerge(left.splitAt("m"))
	_, actual := left.replayEntries(nil,
		EncodeCommand(&Command{CommitMerge: &CommitMerge{attempt}}),
		encodeWrites(0, 1, "b", "x"), encodeWrites(0, 1, "b"), encodeDeletion(1, "c", "y"), encodeDeletion(1, "c", "y"))
	if expected := []string{"MergeCommitted{}", "put b x", `SpanDeleted{["c", "y")}`}; !slices.Equal(actual, expected) {
		t.Errorf("the effects are %q, expected %q", actual, expected)
	}
}

func TestReplayFailsAtUnknownEntryKind(t *testing.T) {
	entries := []consensus.Entry{{Index: 1, Data: []byte{entryKindWriteBatch + 1}}}
	if _, err := ReplayLog(newTestRange(t).State, new(Deduplicator).AppendEncoded(nil), entries, nil); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("the error is %v, expected ErrCorrupt", err)
	}
}
