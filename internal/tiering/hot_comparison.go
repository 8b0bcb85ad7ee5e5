package tiering

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// acquireUploadedTables returns the hot tables of view whose writes are in its manifest, without floors. The caller releases them.
func acquireUploadedTables(store *engine.Store, view nodeapi.View) *engine.Version {
	return store.NewVersion(hotlist.SelectUploaded(view.Hot.GetReferences(), view.State)).AttachDeletions(view.Hot.GetDeletions())
}

// compareHotCopies is CompareHotCopies with the tables in the bucket. It has a damaged one rebuilt for the next attempt.
func (s *service) compareHotCopies(view nodeapi.View) error {
	inputs := &inputReader{service: s}
	err := CompareHotCopies(s.Engine, view, s.Admission.NewPacer(admission.Upload), func(run manifest.Run) table.Iterator {
		return inputs.openRun(run, view.State.Manifest.Deletions, s.options.ObjectSize/256)
	})
	if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
		if !damage.Reference.HasHotCopies(view.EvictedGenerations, deletion.Map{}) {
			err = errors.Join(err, nodeapi.ErrCannotCompare)
		}
		return errors.Join(err, RequestRepair(s.Services, damage.Reference))
	}
	return err
}

// CompareHotCopies checks that reads of the uploaded hot tables of view agree with its manifest (I2). It opens only
// the cold tables that share generations with them. A difference wraps nodeapi.ErrHotCopiesDiffer.
func CompareHotCopies(store *engine.Store, view nodeapi.View, yielder sched.Yielder, openRun func(manifest.Run) table.Iterator) error {
	state := view.State
	uploaded := acquireUploadedTables(store, view)
	defer uploaded.Release()
	isUnrelated := func(cold manifest.Reference) bool {
		return cold.NewestGeneration != 0 && len(cold.ListHotSpans(view.EvictedGenerations, state.GenerationFloors)) == 0 &&
			!slices.ContainsFunc(uploaded.GetReferences(), func(hot engine.Reference) bool {
				return hot.Generation <= cold.NewestGeneration && hot.Span.Overlaps(cold.Span)
			})
	}
	hot := &peekedIterator{Iterator: uploaded.AttachFloors(state.GenerationFloors).NewIterator(state.Descriptor.Span, table.Forward)}
	sources := []*peekedIterator{hot}
	for _, run := range state.Manifest.Runs {
		run = slices.DeleteFunc(slices.Clone(run), isUnrelated)
		sources = append(sources, &peekedIterator{Iterator: openRun(run), run: run})
	}
	for _, source := range sources {
		defer table.Close(source.Iterator)
	}
	var key []byte
	for isFirst := true; ; isFirst = false {
		yielder.YieldIfDue()
		// cold is the newest run with the lowest key.
		var cold *peekedIterator
		for _, source := range sources {
			if isFirst || source.hasEntry && bytes.Equal(source.key, key) {
				if err := source.advanceEntry(); err != nil {
					return err
				}
			}
			if source != hot && source.hasEntry && (cold == nil || bytes.Compare(source.key, cold.key) < 0) {
				cold = source
			}
		}
		var isDifferent bool
		switch {
		case cold == nil && !hot.hasEntry:
			return nil
		case cold == nil || hot.hasEntry && bytes.Compare(hot.key, cold.key) < 0:
			key, isDifferent = append(key[:0], hot.key...), !hot.isTombstone
		case hot.hasEntry && bytes.Equal(hot.key, cold.key):
			key, isDifferent = append(key[:0], hot.key...), hot.isTombstone != cold.isTombstone || !hot.isTombstone && !bytes.Equal(hot.value, cold.value)
		default:
			key, isDifferent = append(key[:0], cold.key...), cold.run.Find(cold.key).HasHotCopyOf(cold.key, view.EvictedGenerations, state.GenerationFloors)
		}
		if isDifferent {
			return fmt.Errorf("%w at key %q", nodeapi.ErrHotCopiesDiffer, key)
		}
	}
}

// peekedIterator holds the current entry of the hot tables, or of run.
type peekedIterator struct {
	table.Iterator
	run                   manifest.Run
	key, value            []byte
	hasEntry, isTombstone bool
}

func (it *peekedIterator) advanceEntry() error {
	if it.hasEntry = it.Next(); !it.hasEntry {
		return it.GetError()
	}
	it.key, it.value, it.isTombstone = it.GetEntry()
	return nil
}
