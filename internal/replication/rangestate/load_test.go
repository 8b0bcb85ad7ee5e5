package rangestate

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestLoadManifest(t *testing.T) {
	newLoad := func(span keyspace.Span, epoch keyspace.GCEpoch) *Command {
		run := manifest.Run{{Table: manifest.Table{Object: manifest.ObjectID{GCEpoch: epoch}}, Span: span}}
		return &Command{LoadManifest: &LoadManifest{PreviousIndex: 9, Span: span, Manifest: manifest.Manifest{Runs: []manifest.Run{run}}}}
	}
	left, right := keyspace.Span{Start: "a", End: "m"}, keyspace.Span{Start: "m", End: "z"}
	state := NewState(keyspace.Descriptor{Span: left.Enclose(right), IsManualBoundary: true})
	state.GCEpoch = 5
	for name, test := range map[string]struct {
		command *Command
		index   keyspace.LogIndex
	}{
		"after another entry": {newLoad(left, 5), 11},
		"fenced object":       {newLoad(left, 3), 10},
		"outside the range":   {newLoad(keyspace.Span{Start: "m"}, 5), 10},
	} {
		if _, err := Apply(state, test.command, test.index, 1); !errors.Is(err, ErrRefused) {
			t.Errorf("%s: error is %v, expected a refusal", name, err)
		}
	}
	for _, command := range []*Command{newLoad(right, 4), newLoad(left, 4), newLoad(right, 5)} {
		result, err := Apply(state, command, 10, 1)
		if state = result.State; err != nil {
			t.Fatal(err)
		}
	}
	if runs := state.Manifest.Runs; len(runs) != 1 || len(runs[0]) != 2 || runs[0][0].Span != left || runs[0][1].Table.Object.GCEpoch != 5 || state.Descriptor.IsManualBoundary {
		t.Errorf("state is %+v, expected an automatic boundary and one run with the last load of each half", state)
	}
}

func TestLoadManifestRefusesUploadOfDeletedKeys(t *testing.T) {
	r := newTestRange(t)
	r.requireAccepted(Command{Seal: &Seal{Generation: 1}})
	span := r.Descriptor.Span
	upload := &CommitUpload{Epoch: 1, Pairs: r.Pending, Run: newRun(1, 0, span)}
	r.deleteRange(&Deduplicator{}, DeleteRange{Span: span, IsNumbered: true}, kv.StatusOK)
	result, err := Apply(r.State, &Command{LoadManifest: &LoadManifest{PreviousIndex: 9, Span: span}}, 10, 1)
	if r.State = result.State; err != nil {
		t.Fatal(err)
	}
	if _, err := r.applyCommand(Command{CommitUpload: upload}); !errors.Is(err, ErrRefused) {
		t.Errorf("the upload returned %v, expected a refusal", err)
	}
}
