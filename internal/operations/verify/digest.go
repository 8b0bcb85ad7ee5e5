package verify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const entriesPerYield = 64

// digest summarizes one replica at a ComputeDigest entry. Replicas flush, compact and evict independently, so it hashes
// the logical content of each generation and not the tables.
type digest struct {
	StateHash uint64 `cbor:"1,keyasint"`
	// Unuploaded covers the pending pairs and then the open generation, which every replica must hold.
	Unuploaded []contentHash `cbor:"2,keyasint"`
	// Uploaded covers the generations that are in the manifest in each span in which this replica still has a complete hot copy.
	Uploaded           []contentHash `cbor:"3,keyasint"`
	EvictedGenerations deletion.Map  `cbor:"7,keyasint,omitzero"`
	Span               keyspace.Span `cbor:"8,keyasint"`
	// ReadError is set if the replica could not read its hot tables.
	ReadError string `cbor:"5,keyasint,omitempty"`
	// IsBucketError is set if ReadError says nothing about those tables, because the bucket did not answer for one that overflowed.
	IsBucketError bool `cbor:"6,keyasint,omitempty"`
	// DiffersFromBucket is as in replica.HotTier.
	DiffersFromBucket bool `cbor:"9,keyasint,omitempty"`
}

// listCompleteSpans returns the spans in which the replica has evicted nothing of generation.
func (d *digest) listCompleteSpans(generation keyspace.Generation) []keyspace.Span {
	return d.EvictedGenerations.ListSpansBelow(d.Span, deletion.Number(generation))
}

// contentHash covers the newest write of each key of a pair.
type contentHash struct {
	Pair       rangestate.Pair `cbor:"1,keyasint"`
	EntryCount int64           `cbor:"2,keyasint"`
	Hash       uint64          `cbor:"3,keyasint"`
}

// computeDigest also verifies the checksums of every hot table in the view.
func computeDigest(store *engine.Store, view nodeapi.View, yield func()) (digest, error) {
	state := view.State
	result := digest{StateHash: xxh3.Hash(codec.Marshal(state)), EvictedGenerations: view.EvictedGenerations, Span: state.Descriptor.Span}
	result.DiffersFromBucket = view.DiffersFromBucket
	hasData := map[keyspace.Generation]bool{}
	// Range deletions can leave hundreds of references to one overflow table.
	isVerified := map[engine.TablePosition]bool{}
	for _, reference := range view.Hot.GetReferences() {
		if position := reference.GetTablePosition(); !isVerified[position] {
			yield()
			if err := store.VerifyTable(reference); err != nil {
				return digest{}, err
			}
			isVerified[position] = true
		}
		hasData[reference.Generation] = true
	}
	for _, memtable := range view.Memtables {
		hasData[memtable.GetGeneration()] = true
	}
	span := state.Descriptor.Span
	for _, pair := range append(slices.Clip(state.Pending), rangestate.Pair{Generation: state.OpenGeneration, Span: span}) {
		content, err := hashContent(store, view, pair, yield)
		if err != nil {
			return digest{}, err
		}
		result.Unuploaded = append(result.Unuploaded, content)
	}
	for _, generation := range slices.Sorted(maps.Keys(hasData)) {
		for _, complete := range result.listCompleteSpans(generation) {
			if !state.IsUploaded(generation, complete) {
				continue
			}
			content, err := hashContent(store, view, rangestate.Pair{Generation: generation, Span: complete}, yield)
			if err != nil {
				return digest{}, err
			}
			// After a split, a generation can have a table but no key in the span.
			if content.EntryCount > 0 {
				result.Uploaded = append(result.Uploaded, content)
			}
		}
	}
	return result, nil
}

func hashContent(store *engine.Store, view nodeapi.View, pair rangestate.Pair, yield func()) (contentHash, error) {
	var sources []table.Iterator
	for _, memtable := range view.Memtables {
		if memtable.GetGeneration() == pair.Generation {
			memtable.SortInSteps(yield)
			sources = append(sources, memtable.NewIterator(pair.Span, table.Forward))
		}
	}
	references := hotlist.SelectPending(view.Hot.GetReferences(), []rangestate.Pair{pair})
	sources = append(sources, store.NewIterator(references, view.Hot.GetDeletions(), pair.Span, table.Forward))
	result := contentHash{Pair: pair}
	entries := table.Merge(table.Forward, sources...)
	for entries.Next() {
		key, value, isTombstone := entries.GetEntry()
		result.EntryCount, result.Hash = result.EntryCount+1, xxh3.HashSeed(key, result.Hash)
		if result.EntryCount%entriesPerYield == 0 {
			yield()
		}
		if !isTombstone {
			result.Hash = xxh3.HashSeed(value, result.Hash)
		}
	}
	return result, entries.GetError()
}

// findDifference describes the first difference between two digests, or returns "".
func findDifference(a, b digest) string {
	if a.StateHash != b.StateHash {
		return "the replicated state differs"
	}
	listComparable := func(own, other digest) []contentHash {
		isUnhashed := func(c contentHash) bool {
			return !slices.Contains(other.listCompleteSpans(c.Pair.Generation), c.Pair.Span)
		}
		return append(slices.DeleteFunc(slices.Clone(own.Uploaded), isUnhashed), own.Unuploaded...)
	}
	first, second := listComparable(a, b), listComparable(b, a)
	for _, content := range slices.Concat(first, second) {
		if !slices.Contains(first, content) || !slices.Contains(second, content) {
			return fmt.Sprintf("the writes of generation %d in %s differ", content.Pair.Generation, content.Pair.Span)
		}
	}
	return ""
}
