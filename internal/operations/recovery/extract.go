package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	// extractionConcurrency bounds a node's memory: each extraction holds up to one object.
	extractionConcurrency = 8
	extractionTimeout     = 30 * time.Minute
)

// extractPiece is the node method that turns the sources of a piece into cold data. It changes no replica.
var extractPiece = kv.NewCommand[extractRequest, extraction](
	"recovery.extract_piece", kv.ForNodes, kv.AuditName,
	kv.NoFence("it stores only objects that nothing references yet"), kv.MetadataMemory)

type extractRequest struct {
	Point   system.RecoveryPoint `cbor:"1,keyasint"`
	Piece   piece                `cbor:"2,keyasint"`
	Choices Choices              `cbor:"3,keyasint,omitzero"`
}

type extraction struct {
	recoverypoint.Content
	// Horizon is above the stamps of the replica's writes, whose deduplication records the new range lacks (I10).
	Horizon kv.DeduplicationTime `cbor:"100,keyasint,omitempty"`
}

func (s *service) serveExtractPiece(request extractRequest) (extracted extraction, err error) {
	if request.Piece.RangeID == 0 {
		extracted.Content, err = s.readContent(request.Point, request.Piece.Entry, request.Choices)
		return extracted, err
	}
	err = s.visitSourceParts(request, func(part sourcePart) error {
		span := part.entry.Span
		extracted.Horizon = part.tail.horizon
		from, err := s.chooseTrustedSources(part, request.Choices)
		if err == nil {
			err = from.resolveUncertainKeys(part, request.Choices.UncertainKeys)
		}
		if err == nil {
			isReleased := listReleasedObjects(from.cold.Manifest, part.applied.State, part.entry.Epoch, part.point)
			from.cold.Manifest, err = s.copyReleasedObjects(from, span, isReleased)
		}
		if err == nil && from.view != nil {
			from.cold.Manifest, err = s.addHotWrites(from, part.tail, span)
		}
		if err == nil {
			extracted.Manifest = extracted.Manifest.RecoverSpan(span, from.cold.Manifest)
			extracted.Purges = addPurges(extracted.Purges, from.cold.Purges, span)
		}
		return err
	})
	return extracted, err
}

// sourcePart holds keys of a piece that have the same oldest pending generation, in its replica and in the point.
type sourcePart struct {
	applied replica.View
	tail    *logTail
	// state is that of the keys after the tail.
	state *rangestate.State
	// point is the content of entry. pointID is that of the newest point at the start of the command.
	entry   recoverypoint.Entry
	point   recoverypoint.Content
	pointID keyspace.GCEpoch
	// isWholeSpanMarked is the result of service.isWholeSpanMarked.
	isWholeSpanMarked bool
	keyGroups         keygroup.Rules
}

// visitSourceParts replays the log of the piece's replica, and calls visit for each part until that fails.
func (s *service) visitSourceParts(request extractRequest, visit func(sourcePart) error) error {
	entry, pointID := request.Piece.Entry, *cmp.Or(request.Choices.InspectedPointID, &request.Point.ID)
	content, err := s.points.ReadContent(request.Point, entry)
	if recoverypoint.IsMissingObject(err) && request.Choices.AcceptsMissingObjects {
		// The replica is the only source, as for a range that no point holds.
		entry = recoverypoint.Entry{Span: entry.Span}
	} else if err != nil {
		return err
	}
	s.extractionPermits.Acquire(1, time.Time{})
	defer s.extractionPermits.Release(1)
	capture, isFound := s.captureSource(request.Piece.RangeID, entry.Span)
	if !isFound {
		return fmt.Errorf("the replica of range %d on node %d has changed", request.Piece.RangeID, s.NodeID)
	}
	defer capture.View.Release()
	tail := &logTail{
		state: capture.View.State, lastAppliedDeletion: capture.View.State.Manifest.Deletions.GetLast(),
		entry: entry, point: content.Manifest, recoveredSpans: content.RecoveredSpans, isLoadedObject: map[manifest.ObjectID]bool{},
		nextGeneration: content.NextGeneration, openGeneration: content.OpenGeneration, choice: request.Choices.UncertainKeys,
	}
	defer tail.releaseMemtables()
	history, err := s.readLogHistory(request, content.History)
	if err == nil {
		err = tail.applyEntries(&capture.Checkpoint, history)
	}
	if err != nil {
		return err
	}
	part := sourcePart{applied: capture.View, tail: tail, pointID: pointID, keyGroups: s.Host.GetSystemState().KeyGroups}
	if part.isWholeSpanMarked, err = s.isWholeSpanMarked(entry, capture.View.State, pointID); err != nil {
		return err
	}
	for _, state := range append(tail.children, tail.state) {
		if !state.Descriptor.Span.Overlaps(entry.Span) {
			continue
		}
		for _, span := range splitAtPairs(entry.Span.Intersect(state.Descriptor.Span), content.Pending, state.Pending) {
			part.state, part.entry, part.point = state, entry.ClipToSpan(span), content.ClipToSpan(span)
			if err := visit(part); err != nil {
				return err
			}
		}
	}
	return nil
}

// readLogHistory returns what the point records of the log of the piece's replica. pieceHistory is from the piece's own entry.
func (s *service) readLogHistory(request extractRequest, pieceHistory recoverypoint.LogHistory) (recoverypoint.LogHistory, error) {
	switch entry := request.Piece.HistoryEntry; {
	case request.Point.ClusterID != s.ClusterID || s.isAdoptedEntry(request.Piece.Entry) || !entry.IsMissing() && s.isAdoptedEntry(entry):
		// The range IDs are those of another cluster.
		return recoverypoint.LogHistory{}, nil
	case pieceHistory.RangeID == request.Piece.RangeID:
		return pieceHistory, nil
	default:
		content, err := s.points.ReadContent(request.Point, entry)
		if recoverypoint.IsMissingObject(err) {
			return recoverypoint.LogHistory{}, nil
		}
		return content.History, err
	}
}

// captureSource returns the newest local data of a range that includes span. The caller releases the view.
func (s *service) captureSource(rangeID keyspace.RangeID, span keyspace.Span) (source replica.Capture, isFound bool) {
	var captures []replica.Capture
	if capture, hasReplica := s.options.Replicas.CaptureReplica(rangeID); hasReplica {
		captures = append(captures, capture)
	}
	for _, capture := range append(captures, s.options.Replicas.CaptureDetachedCopies(span)...) {
		if descriptor := &capture.View.State.Descriptor; !isFound && descriptor.ID == rangeID && descriptor.Span.ContainsSpan(span) {
			source, isFound = capture, true
		} else {
			capture.View.Release()
		}
	}
	return source, isFound
}

// splitAtPairs divides span so that, in each of lists, all keys of a part have the same oldest pending generation.
func splitAtPairs(span keyspace.Span, lists ...[]rangestate.Pair) (parts []keyspace.Span) {
	starts := []keyspace.Key{span.Start}
	for _, pair := range slices.Concat(lists...) {
		starts = append(starts, pair.Span.Start, pair.Span.End)
	}
	starts = slices.DeleteFunc(starts, func(key keyspace.Key) bool { return !span.ContainsKey(key) })
	slices.Sort(starts)
	for _, start := range slices.Compact(starts)[1:] {
		parts, span.Start = append(parts, keyspace.Span{Start: span.Start, End: start}), start
	}
	return append(parts, span)
}

// addPurges returns list with the parts of added that lie in span.
func addPurges(list, added rangestate.PurgeList, span keyspace.Span) rangestate.PurgeList {
	for _, purge := range added {
		if purge.Span.Overlaps(span) {
			list = list.AddSpan(purge.Span.Intersect(span))
		}
	}
	return list
}

// sources is cold data, and the hot data with all writes that it lacks (I2).
type sources struct {
	cold recoverypoint.Content
	// view is nil if cold holds all writes of the replica, and later ones.
	view *replica.View
	// firstGeneration omits the memtables whose writes cold holds, unless a later entry has removed them.
	firstGeneration keyspace.Generation
	missed          missedChanges
	// isStored is set if cold was chosen because the bucket had all its objects.
	isStored bool
	// precedesPoint is set if the replica may lack entries that the point's manifest reflects.
	// hasOlderTables is set if cold is from such a replica.
	precedesPoint, hasOlderTables bool
	// needsHotCopies is set if hot tables replace some of the replica's uploaded runs.
	needsHotCopies bool
	// droppedSpans lose their hot puts.
	droppedSpans []keyspace.Span
}

// addHotWrites stores the visible hot writes of span, and returns the cold data with their run.
func (s *service) addHotWrites(from sources, tail *logTail, span keyspace.Span) (manifest.Manifest, error) {
	cold := from.cold.Manifest.Clip(span)
	base := &rangestate.State{Descriptor: keyspace.Descriptor{Span: span}, Manifest: cold}
	run, err := s.options.StoreRun(base, putFilter{from.openHotWrites(tail, span), from.droppedSpans})
	return cold.AddRun(run), err
}

// openHotWrites returns the newest visible hot write of each key in span.
func (from *sources) openHotWrites(tail *logTail, span keyspace.Span) table.Iterator {
	view := from.missed.hideExpiredWrites(*from.view)
	openMemtables := func(memtables ...engine.MemtableSnapshot) []table.Iterator {
		selected := view
		selected.Memtables = slices.DeleteFunc(slices.Clone(memtables), func(memtable engine.MemtableSnapshot) bool {
			return memtable.GetGeneration() < from.firstGeneration
		})
		return selected.OpenMemtables(span, table.Forward)
	}
	mergeVisible := func(iterators []table.Iterator, lastDeletion deletion.Number) table.Iterator {
		return from.missed.deletions.Filter(table.Merge(table.Forward, iterators...), span, lastDeletion, table.Forward)
	}
	var writes []table.Iterator
	for _, memtable := range tail.memtables {
		writes = append(writes, mergeVisible(openMemtables(memtable.snapshot), memtable.lastDeletion))
	}
	applied := append(openMemtables(view.Memtables...), view.Hot.NewIterator(span, table.Forward))
	writes = append(writes, tail.deletions.Filter(mergeVisible(applied, tail.lastAppliedDeletion), span, 0, table.Forward))
	return table.Merge(table.Forward, writes...)
}

// chooseTrustedSources is chooseSources, which takes unverified tables as evicted, since they may lack writes or hold
// deleted keys. If they are the last copies of a damaged table, the operator must choose between them and the loss (I15).
func (s *service) chooseTrustedSources(part sourcePart, choices Choices) (sources, error) {
	from, err := s.chooseSources(part)
	if err != nil || part.applied.UnverifiedGenerations.CountSpans() == 0 {
		return from, err
	}
	part.applied = part.applied.IncludeUnverified()
	damage, err := s.findDamagedCopy(part.applied, part.state.OpenGeneration, from.cold.Manifest.Clip(part.entry.Span))
	switch {
	case damage == nil:
		return from, err
	case choices.AcceptsUnverifiedCopies && !part.applied.DiffersFromBucket:
		return s.chooseSources(part)
	case choices.AcceptsMissingObjects:
		return from, nil
	case part.applied.DiffersFromBucket:
		return from, fmt.Errorf("%w; the hot copies on node %d differ from the bucket. Restore the object, or use --accept-missing-objects, "+
			"after which reads of its keys fail", damage, s.NodeID)
	}
	return from, fmt.Errorf("%w; the hot copies on node %d are from release 0.4 and may lack writes. Restore the object, use them with "+
		"--accept-unverified-copies, or discard them with --accept-missing-objects", damage, s.NodeID)
}

// chooseSources builds on the part's state or on its point.
// The objects that only the state names are safe from collection only if the point does not follow it.
func (s *service) chooseSources(part sourcePart) (sources, error) {
	applied, state, tail, entry, point := part.applied, part.state, part.tail, part.entry, part.point
	view := applied
	view.ReplaceState(state)
	own := sources{cold: recoverypoint.NewContent(state).ClipToSpan(entry.Span), view: &view}
	// A deposed leader can append a later epoch to a log that lacks the point's entry.
	hasPointEpoch := applied.State.GCEpoch >= entry.Epoch || state.GCEpoch >= entry.Epoch && tail.hasPointEntry ||
		state.GCEpoch > entry.Epoch && s.isAdoptedEntry(entry)
	// The epoch alone does not make the replica current: a cycle may have advanced it twice, minutes apart.
	isReleased := listReleasedObjects(own.cold.Manifest, applied.State, entry.Epoch, point)
	maps.DeleteFunc(isReleased, func(id manifest.ObjectID, _ bool) bool { return tail.isLoadedObject[id] })
	mayPrecedePoint := applied.State.GCEpoch <= entry.Epoch && !s.isAdoptedEntry(entry)
	// A cycle that uploads the range seals a generation before each of its entries.
	lacksSealOfPoint := mayPrecedePoint && state.OpenGeneration < point.OpenGeneration
	if state.GCEpoch == entry.Epoch && len(isReleased) > 0 || lacksSealOfPoint ||
		mayPrecedePoint && lacksChangeOfPoint(own.cold, point, entry.Span) {
		hasPointEpoch = false
	}
	if hasPointEpoch {
		damage, err := s.findDamagedCopy(view, state.OpenGeneration, own.cold.Manifest)
		if err != nil {
			return own, err
		}
		if own.isStored, err = s.hasAllObjects(own.cold.Manifest, point.Manifest); own.isStored && damage == nil || err != nil {
			view.Hot = view.Hot.OmitOldest(hotlist.CountEvictable(view.Hot.GetReferences(), state))
			return own, err
		}
	}
	pointDamage, err := s.findDamagedCopy(applied, state.OpenGeneration, point.Manifest)
	if err != nil {
		return own, err
	}
	isNewer := hasPointEpoch && (state.GCEpoch > entry.Epoch || own.cold.NextGeneration > point.NextGeneration)
	if !isNewer && state.OpenGeneration < point.NextGeneration {
		if pointDamage != nil {
			err = fmt.Errorf("%w; node %d may hold the last copy of some of its keys. Restore the object or, to recover "+
				"without them, stop that node and keep its directory", pointDamage, s.NodeID)
		}
		return sources{cold: point}, err
	}
	var missed missedChanges
	if !hasPointEpoch {
		missed = findMissedChanges(point, entry.Span)
	}
	if hasPointEpoch || pointDamage != nil {
		// Hot copies replace the objects that the bucket has lost. Without one, reads fail and revive no value (I5).
		own.cold.Manifest, own.needsHotCopies = view.SelectEvictedRuns().Clip(entry.Span), true
		if !hasPointEpoch {
			own.precedesPoint, own.hasOlderTables = true, true
			own.missed, own.cold.Manifest = missed, missed.editOwnManifest(own.cold.Manifest, state, tail)
			own.cold.Purges = addPurges(point.Purges, state.Purges, entry.Span)
		}
		if own.isStored, err = s.hasAllObjects(own.cold.Manifest, point.Manifest); own.isStored || isNewer || err != nil {
			return own, err
		}
	}
	// The tail's uploads may never have been committed, so only the point says which generations it holds.
	combined := sources{cold: point, view: &applied, missed: missed, precedesPoint: !hasPointEpoch}
	if pointDamage == nil {
		combined.firstGeneration = point.NextGeneration
		applied.Hot = omitGenerationsBefore(applied.Hot, point.NextGeneration, entry.Span)
		// Only a lower epoch or open generation proves that no write of the replica follows the point.
		if state.GCEpoch < entry.Epoch || lacksSealOfPoint {
			combined.missed.hideWrites(point.UploadedSpans)
		}
	}
	combined.cold.Manifest = tail.editPoint(point.Manifest, combined.firstGeneration, missed.recoveredSpans)
	combined.cold.Purges = addPurges(point.Purges, state.Purges, entry.Span)
	return combined, nil
}

// isAdoptedEntry reports whether entry is from a cluster that this one has recovered, and so precedes every log.
func (s *service) isAdoptedEntry(entry recoverypoint.Entry) bool {
	ancestors := s.Host.GetSystemState().Recovery.Ancestors
	return len(ancestors) > 0 && entry.Epoch <= ancestors[len(ancestors)-1].LastEpoch
}

// omitGenerationsBefore omits the oldest tables, up to the first that has keys of span in generation first or later.
func omitGenerationsBefore(hot *engine.Version, first keyspace.Generation, span keyspace.Span) *engine.Version {
	count := 0
	for _, reference := range slices.Backward(hot.GetReferences()) {
		if reference.Generation >= first && reference.Span.Overlaps(span) {
			break
		}
		count++
	}
	return hot.OmitOldest(count)
}

// findDamagedCopy reads the tables of cold that may share writes with the hot tier, which a recovery discards (I15).
func (s *service) findDamagedCopy(
	view replica.View, openGeneration keyspace.Generation, cold manifest.Manifest,
) (*tiering.DamageError, error) {
	for reference := range cold.ListReferences() {
		oldest, evicted := reference.Table.OldestGeneration, view.GetIncompleteGeneration(reference.Span)
		if max(oldest, reference.NewestGeneration) <= evicted || oldest > openGeneration {
			continue
		}
		err := tiering.CheckReference(s.Services, *reference, requestTimeout)
		if damage, isDamage := errors.AsType[*tiering.DamageError](err); isDamage {
			return damage, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// hasAllObjects reports whether the bucket holds the objects of own. Those of pointManifest are pinned.
func (s *service) hasAllObjects(own, pointManifest manifest.Manifest) (bool, error) {
	missing, err := s.listMissingReferences(own, pointManifest)
	return err == nil && len(missing) == 0, err
}

// listMissingReferences returns the references of cold to absent or truncated objects, except to those of ignored.
func (s *service) listMissingReferences(cold, ignored manifest.Manifest) (missing []recoverypoint.MissingObject, _ error) {
	isStored := listObjects(ignored)
	for reference := range cold.ListReferences() {
		id := reference.Table.Object
		if _, isKnown := isStored[id]; !isKnown {
			attributes, err := s.Objects.GetAttributes(objstore.PriorityRead, s.GetObjectName(id), s.getDeadline())
			if err != nil && !errors.Is(err, objstore.ErrNotFound) {
				return nil, err
			}
			isStored[id] = attributes.Size >= reference.Table.ObjectSize
		}
		if !isStored[id] {
			missing = append(missing, recoverypoint.MissingObject{Name: s.GetObjectName(id), Span: reference.Span})
		}
	}
	return missing, nil
}
