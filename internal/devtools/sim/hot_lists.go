package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// tableEntry has the hash of its value, or zero for a tombstone.
type tableEntry struct {
	key       []byte
	valueHash uint64
}

type hotTableID struct {
	engine.TablePosition
	info table.Info
}

type rangePosition struct {
	rangeID keyspace.RangeID
	applied consensus.Position
}

// hotListChecker checks I2 at each change of a hot list in one process. It decodes the tables itself, past all faults and caches.
type hotListChecker struct {
	*machine
	hotTables map[hotTableID][]tableEntry
}

var errTableUnreadable = errors.New("a table is corrupt, or is not on the disk")

func (h *hotListChecker) inspectView(view replica.View, applied consensus.Position) {
	c, position := h.cluster, rangePosition{view.State.Descriptor.ID, applied}
	hash, err := h.hashContents(view)
	c.coverage[fmt.Sprint("check: hot list is readable: ", !errors.Is(err, errTableUnreadable))]++
	if earlier, isKnown := c.contents[position]; err == nil && isKnown && earlier != hash {
		err = errors.New("the keys and values differ from those that a replica had at this index")
	}
	if err == nil {
		c.contents[position] = hash
	} else if !errors.Is(err, errTableUnreadable) {
		description := fmt.Sprintf("%+v", view.Hot.GetReferences())
		// The caller holds a worker's mutex, which failRun needs.
		c.process.Go(func() {
			c.logger.Error("hot list", "references", description, "manifest", fmt.Sprintf("%+v", view.State.Manifest.Runs))
			c.failRun("range %d on %s at index %d: %w (I2)", position.rangeID, h.address, applied.Index, err)
		})
	}
}

// hashContents returns a hash of the view's keys and values. It fails unless the uploaded hot entries agree with the manifest.
func (h *hotListChecker) hashContents(view replica.View) (hash uint64, _ error) {
	state := view.State
	newest, uploaded := map[string]uint64{}, map[string]uint64{}
	addEntry := func(entry tableEntry, generation keyspace.Generation) {
		number := deletion.Number(generation)
		if number < state.GenerationFloors.Find(entry.key) || number <= view.UnverifiedGenerations.Find(entry.key) {
			return
		}
		key := keyspace.Key(entry.key)
		if newest[string(key)] = entry.valueHash; state.IsUploaded(generation, keyspace.Span{Start: key, End: key + "\x00"}) {
			uploaded[string(key)] = entry.valueHash
		}
	}
	for _, reference := range slices.Backward(view.Hot.GetReferences()) {
		entries, err := h.readHotTable(reference)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			if reference.Span.Contains(entry.key) && view.Hot.GetDeletions().Find(entry.key) <= reference.LastDeletion {
				addEntry(entry, reference.Generation)
			}
		}
	}
	for _, memtable := range slices.Backward(view.Memtables) {
		entries, _ := readEntries(memtable.NewIterator(state.Descriptor.Span, table.Forward))
		for _, entry := range entries {
			addEntry(entry, memtable.GetGeneration())
		}
	}
	cold := map[string]uint64{}
	for reference := range state.Manifest.ListReferences() {
		entries, err := h.cluster.bucket.readColdTable(reference.Table)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			if _, isHidden := cold[string(entry.key)]; isHidden || !reference.Span.Contains(entry.key) ||
				state.Manifest.Deletions.Find(entry.key) > reference.Table.LastDeletion {
				continue
			}
			cold[string(entry.key)] = entry.valueHash
			if _, isHot := uploaded[string(entry.key)]; !isHot && reference.HasHotCopyOf(entry.key, view.EvictedGenerations, state.GenerationFloors) {
				return 0, fmt.Errorf("the hot tier lacks key %q of generation %d or later, which it has not evicted", entry.key, reference.Table.OldestGeneration)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(uploaded)) {
		if uploaded[key] != cold[key] {
			return 0, fmt.Errorf("the newest uploaded write of key %q has hash %x in the hot tier and %x in the manifest", key, uploaded[key], cold[key])
		}
	}
	maps.Copy(cold, newest)
	for key, valueHash := range cold {
		if valueHash != 0 {
			hash += xxh3.HashStringSeed(key, valueHash)
		}
	}
	return hash, nil
}

func (h *hotListChecker) readHotTable(reference engine.Reference) (entries []tableEntry, err error) {
	id := hotTableID{reference.GetTablePosition(), reference.Info}
	if entries = h.hotTables[id]; entries == nil && !reference.IsChangeTable() {
		name := path.Join(multiraft.TableDirectory, reference.File.GetFileName())
		entries, err = decodeTable(reference.Info, h.disk.PeekFile(name, reference.Offset, reference.Info.Size))
		h.hotTables[id] = entries
	}
	return entries, err
}

func (b *bucket) readColdTable(stored manifest.Table) (entries []tableEntry, err error) {
	if entries = b.coldTables[stored]; entries == nil {
		data := b.dataObjects[path.Base(stored.Object.GetName(keyspace.ClusterID{}))]
		entries, err = decodeTable(stored.Info, data[min(stored.Offset, int64(len(data))):])
		b.coldTables[stored] = entries
	}
	return entries, err
}

func decodeTable(info table.Info, data []byte) ([]tableEntry, error) {
	if int64(len(data)) < info.Size {
		return nil, errTableUnreadable
	}
	metadata, err := table.ParseMetadata(info, data[info.GetMetadataOffset():info.Size])
	if err != nil {
		return nil, errTableUnreadable
	}
	return readEntries(table.NewIterator(metadata.NewCursor(keyspace.Span{}, table.Forward), table.NewReadAhead(bytes.NewReader(data), nil)))
}

func readEntries(iterator table.Iterator) (entries []tableEntry, _ error) {
	defer table.Close(iterator)
	for iterator.Next() {
		key, value, isTombstone := iterator.GetEntry()
		entry := tableEntry{key: bytes.Clone(key)}
		if !isTombstone {
			entry.valueHash = xxh3.Hash(value) | 1
		}
		entries = append(entries, entry)
	}
	if iterator.GetError() != nil {
		return nil, errTableUnreadable
	}
	return entries, nil
}
