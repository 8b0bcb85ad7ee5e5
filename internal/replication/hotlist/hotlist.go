// Package hotlist divides a replica's list of hot references into those that are uploaded and those that are pending.
package hotlist

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// typicalPendingCount is the number of references that SelectPending selects without a heap allocation.
const typicalPendingCount = 32

// CountEvictable returns how many references at the old end of list hold only uploaded data (I2).
// durable is the state in the replica's last durable checkpoint.
func CountEvictable(list []engine.Reference, durable *rangestate.State) int {
	count := 0
	for count < len(list) && isUploaded(&list[len(list)-1-count], durable) {
		count++
	}
	return count
}

// MergeReferences is engine.InterleaveReferences with all evictable references at the old end, where eviction can reach them.
func MergeReferences(left, right []engine.Reference, merged *rangestate.State) []engine.Reference {
	leftCount, rightCount := len(left)-CountEvictable(left, merged), len(right)-CountEvictable(right, merged)
	pending := engine.InterleaveReferences(left[:leftCount], right[:rightCount])
	list := append(pending, engine.InterleaveReferences(left[leftCount:], right[rightCount:])...)
	invariant.RequireNoError("I1", checkSpans(slices.Concat(left, right), list))
	return list
}

func isUploaded(reference *engine.Reference, state *rangestate.State) bool {
	// A state from before a merge says nothing about the absorbed span.
	return state.Descriptor.Span.ContainsSpan(reference.Span) && state.IsUploaded(reference.Generation, reference.Span)
}

// SelectPending returns, newest first, the parts of list that belong to pairs: the input of their upload.
// The result may alias list.
func SelectPending(list []engine.Reference, pairs []rangestate.Pair) []engine.Reference {
	var buffer [typicalPendingCount]engine.Reference
	selected, end := buffer[:0], 0
	for i, reference := range list {
		for _, pair := range pairs {
			if pair.Generation == reference.Generation {
				selected, end = engine.AppendClipped(selected, reference, pair.Span), i+1
			}
		}
	}
	if start := end - len(selected); start >= 0 && slices.Equal(selected, list[start:end]) {
		return list[start:end:end]
	}
	return slices.Concat(selected)
}

// GetUploadedGenerations gives each key of state the generation before its oldest pending or open one.
func GetUploadedGenerations(state *rangestate.State) (uploaded deletion.Map) {
	var covered []keyspace.Span
	for _, pair := range append(slices.Clip(state.Pending), rangestate.Pair{Generation: state.OpenGeneration, Span: state.Descriptor.Span}) {
		for _, span := range pair.Span.ListGaps(covered) {
			uploaded = uploaded.RaiseSpan(span, deletion.Number(max(pair.Generation, 1)-1))
		}
		covered = append(covered, pair.Span)
	}
	return uploaded
}

// SelectUploaded returns, newest first, the parts of list whose writes are in the manifest of state.
func SelectUploaded(list []engine.Reference, state *rangestate.State) (selected []engine.Reference) {
	for _, reference := range list {
		if reference.Generation >= state.OpenGeneration {
			continue
		}
		var pendingSpans []keyspace.Span
		for _, pair := range state.Pending {
			if pair.Generation == reference.Generation {
				pendingSpans = append(pendingSpans, pair.Span)
			}
		}
		for _, span := range reference.Span.ListGaps(pendingSpans) {
			selected = engine.AppendClipped(selected, reference, span)
		}
	}
	return selected
}
