package gc

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	// maxAgeCheckInterval, in cycles, bounds the delay with which a lower purge_age takes effect.
	maxAgeCheckInterval = 8
	// maxDirectoryReadCount bounds the GETs of a cycle. Further objects that may hold an erased span are rewritten unread.
	maxDirectoryReadCount = 4096
)

// purger finds the objects that are mostly referenced, but whose unreferenced parts must leave the bucket: because they
// may hold an erased span, or because they have reached the age that purge_age allows. Losing its state only repeats work.
type purger struct {
	*nodeapi.Services
	// purgedEpoch is for the next cycle's rangestate.AdvanceGCEpoch.
	purgedEpoch keyspace.GCEpoch
	// nextAgeCheck spares most cycles the reading of the manifests, which the tables that splits have cut would cause.
	nextAgeCheck keyspace.GCEpoch
}

// selectObjects returns those of found.shared that must be rewritten.
func (p *purger) selectObjects(found *findings, maxAge keyspace.GCEpoch) (selected []manifest.ObjectID, _ error) {
	epoch, purgeEpochs := found.report.Epoch, slices.Sorted(maps.Keys(found.purges))
	isAgeChecked := epoch >= p.nextAgeCheck
	isAged := func(id manifest.ObjectID) bool { return isAgeChecked && id.GCEpoch+maxAge*3/4 <= epoch }
	parts := map[manifest.ObjectID][]referencedPart{}
	for _, id := range found.shared {
		if isAged(id) || len(purgeEpochs) > 0 && mayPrecedePurge(id.GCEpoch, slices.Max(purgeEpochs)) {
			parts[id] = nil
		}
	}
	if len(parts) > 0 {
		deadline := p.Scheduler.Now().Add(manifestWalkTimeout)
		if err := VisitManifests(p.Router, deadline, func(m RangeManifest) { addParts(parts, m.Manifest) }); err != nil {
			return nil, err
		}
	}
	for _, spans := range found.purges {
		spans.sortSpans()
	}
	// The objects of the last two epochs are not in found.shared, since their tables may yet be committed.
	purgedEpoch, hasAgedObject, readCount := epoch-min(epoch, 3), false, 0
	for _, id := range slices.SortedFunc(maps.Keys(parts), manifest.ObjectID.Compare) {
		deadSpans := findDeadSpans(parts[id])
		isSelected := isAged(id) && len(deadSpans) > 0
		hasAgedObject = hasAgedObject || isSelected
		isBlocked := func(purgeEpoch keyspace.GCEpoch) bool {
			purged := found.purges[purgeEpoch]
			// A span recovery references objects again whose dead parts may have been erased, and purged, in the meantime.
			mayBeRecovered := slices.ContainsFunc(parts[id], func(part referencedPart) bool { return purged.overlapsSpan(part.Span) })
			return mayPrecedePurge(id.GCEpoch, purgeEpoch) && (slices.ContainsFunc(deadSpans, purged.overlapsSpan) || mayBeRecovered && len(deadSpans) > 0)
		}
		if !isSelected && readCount < maxDirectoryReadCount && slices.ContainsFunc(purgeEpochs, isBlocked) {
			readCount++
			if narrowed, err := p.clipToTables(deadSpans, parts[id][0].Table); err == nil {
				deadSpans = narrowed
			} else if !objstore.IsDamage(err) {
				readCount = maxDirectoryReadCount
			}
		}
		if index := slices.IndexFunc(purgeEpochs, isBlocked); index >= 0 {
			isSelected, purgedEpoch = true, min(purgedEpoch, purgeEpochs[index]-1)
		}
		if isSelected {
			selected = append(selected, id)
		}
	}
	if p.purgedEpoch = purgedEpoch; isAgeChecked && !hasAgedObject {
		p.nextAgeCheck = epoch + min(maxAge/4, maxAgeCheckInterval)
	}
	return selected, nil
}

// clipToTables returns the parts of spans in which the object of t has a table, if it has a directory.
func (p *purger) clipToTables(spans []keyspace.Span, t manifest.Table) (clipped []keyspace.Span, _ error) {
	offset := t.GetTablesSize()
	if offset == t.ObjectSize {
		return spans, nil
	}
	var entries []manifest.DirectoryEntry
	_, err := p.Objects.Read(objstore.ReadRequest{
		Priority: objstore.PriorityCollection, Name: p.GetObjectName(t.Object), Offset: offset, Length: t.ObjectSize - offset,
	}, func(data []byte) (err error) {
		entries, err = manifest.DecodeDirectoryAt(data, offset)
		return err
	}, p.Scheduler.Now().Add(requestTimeout))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		for _, span := range spans {
			if span.Overlaps(entry.Span) {
				clipped = append(clipped, span.Intersect(entry.Span))
			}
		}
	}
	return clipped, nil
}

// mayPrecedePurge allows one epoch for a job that read its input before the erasure.
func mayPrecedePurge(objectEpoch, purgeEpoch keyspace.GCEpoch) bool {
	return objectEpoch <= purgeEpoch+1
}

// purgeIndex holds the erased spans of all ranges by the epoch of their purge.
type purgeIndex map[keyspace.GCEpoch]spanSet

func (x purgeIndex) addPurges(purges rangestate.PurgeList) {
	for _, purge := range purges {
		if purge.Epoch != 0 {
			x[purge.Epoch] = append(x[purge.Epoch], purge.Span)
		}
	}
}

type spanSet []keyspace.Span

// sortSpans must precede overlapsSpan. It widens a span to any that contains it, so that the ends are sorted too.
func (s spanSet) sortSpans() {
	slices.SortFunc(s, func(a, b keyspace.Span) int { return cmp.Compare(a.Start, b.Start) })
	for index := 1; index < len(s); index++ {
		if s[index-1].ContainsSpan(s[index]) {
			s[index] = s[index-1]
		}
	}
}

func (s spanSet) overlapsSpan(span keyspace.Span) bool {
	index := sort.Search(len(s), func(i int) bool { return s[i].End == "" || s[i].End > span.Start })
	return index < len(s) && s[index].Overlaps(span)
}

type referencedPart struct {
	manifest.Reference
	hasErasedKeys bool
}

// addParts adds the references of m to the objects that are keys of parts.
func addParts(parts map[manifest.ObjectID][]referencedPart, m manifest.Manifest) {
	for reference := range m.ListReferences() {
		if known, isCandidate := parts[reference.Table.Object]; isCandidate {
			parts[reference.Table.Object] = append(known, referencedPart{*reference, m.HasDeletedKeys(reference)})
		}
	}
}

// findDeadSpans returns spans that include every key of an object that none of its references makes visible.
// An object's tables are in key order unless IsOutOfOrder is set, so the visible keys on both sides of a dead part bound its keys.
func findDeadSpans(parts []referencedPart) (deadSpans []keyspace.Span) {
	if len(parts) == 0 {
		return nil
	}
	slices.SortFunc(parts, func(a, b referencedPart) int {
		return cmp.Or(cmp.Compare(a.Table.Offset, b.Table.Offset), cmp.Compare(a.Span.Start, b.Span.Start))
	})
	// Cuts conserve Bytes, so a table has lost its last key only if its references sum to less than its size.
	referencedBytes, hasFirstKey := map[int64]int64{}, map[int64]bool{}
	for _, part := range parts {
		referencedBytes[part.Table.Offset] += part.Bytes
		hasFirstKey[part.Table.Offset] = hasFirstKey[part.Table.Offset] || !part.LacksFirstKey()
	}
	var previous referencedPart
	isWhole := func(t manifest.Table) bool { return referencedBytes[t.Offset] >= t.Info.Size }
	endsAt := func(t manifest.Table, offset int64) bool { return isWhole(t) && t.Offset+t.Info.Size == offset }
	for _, part := range parts {
		isSameTable, gap := part.Table == previous.Table, keyspace.Span{Start: previous.Span.End, End: part.Span.Start}
		isContiguous := endsAt(previous.Table, part.Table.Offset) && isWhole(part.Table) && hasFirstKey[part.Table.Offset]
		isOrdered := !previous.Table.IsOutOfOrder && !part.Table.IsOutOfOrder
		switch {
		case !gap.IsEmpty() && (isSameTable || !isContiguous && isOrdered):
			deadSpans = append(deadSpans, gap)
		case !isSameTable && !isContiguous:
			// The tables are age groups, or overlap because two ranges merged during the job that wrote them.
			deadSpans = append(deadSpans, keyspace.UserSpan)
		}
		if previous = part; part.hasErasedKeys {
			deadSpans = append(deadSpans, part.Span)
		}
	}
	if !endsAt(previous.Table, previous.Table.GetTablesSize()) {
		if previous.Table.IsOutOfOrder {
			return append(deadSpans, keyspace.UserSpan)
		}
		deadSpans = append(deadSpans, keyspace.Span{Start: previous.Span.End})
	}
	return deadSpans
}
