package changelog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
)

const (
	indexCacheBytes = 4 << 20
	// maxSegmentBytes bounds the memory for a segment whose checksum matches but whose content is invalid.
	maxSegmentBytes = 256 << 20
	getTimeout      = 10 * time.Second
	// getCostBytes is charged to a page for each request to the bucket, so that small segments do not make it slow.
	getCostBytes = 64 << 10
	// maxPageDuration ends a page after the segment that reaches it, so that a slow bucket still lets a consumer advance.
	maxPageDuration = time.Second
)

// ErrNeedsBucket is the error of a read with Request.AvoidsBucket.
var ErrNeedsBucket = errors.New("the changes have been uploaded")

// GapError says why changes that follow a position cannot be read.
type GapError struct{ Reason string }

func (e *GapError) Error() string { return e.Reason }

func newGapError(span keyspace.Span, reason string) error {
	return &GapError{fmt.Sprintf("the changes of the keys %.200s %s", span, reason)}
}

// Reader reads pages of changes. It is thread-safe.
type Reader struct {
	services *nodeapi.Services
	indexes  *pagecache.Cache[changeindex.Extent]
}

// NewReader returns the node's Reader.
func NewReader(services *nodeapi.Services) *Reader {
	return &Reader{services, pagecache.New[changeindex.Extent](indexCacheBytes)}
}

// Request selects changes of one range.
type Request struct {
	Feed *feedmeta.Descriptor
	Part feedmeta.Part
	// Positions lies inside the view's span.
	Positions    feedmeta.Positions
	AvoidsBucket bool
	// ListsOpenChanges asks for Page.OpenChanges.
	ListsOpenChanges bool
	// MaxBytes ends the page after the log entry or segment that reaches it.
	MaxBytes int

	// reader keeps its memory for the next range that the request is used for.
	reader pageReader
}

// Page holds the changes between a request's positions and its own.
type Page struct {
	Changes []byte
	// OpenChanges has, without values, the changes that their range's log puts next to a change of a key that the read
	// has not covered. Only at those can an atomic write continue outside the page.
	OpenChanges []byte
	Positions   feedmeta.Positions
	// LastSequence is that of the range's newest change. Every later change of its keys has a higher one, in any range.
	LastSequence feedmeta.Sequence
	// ReadBytes counts the work for the page, which includes the changes of other keys.
	ReadBytes int
}

type pageReader struct {
	*Reader
	sourceReader
	request *Request
	page    Page
	gap     error
	// endTime is zero until the page reads the bucket. isLate is set once it has read a segment after that time.
	endTime time.Time
	isLate  bool
	pairs   []rangestate.Pair
	sources []hotSource
}

// ReadPage appends changes to buffer. It returns a *GapError if some that follow the positions no longer exist.
// Other errors are those of the bucket, for which isHotError is false, or of the hot tables.
func (r *Reader) ReadPage(view *nodeapi.View, request *Request, buffer []byte) (_ Page, isHotError bool, err error) {
	p := &request.reader
	if p.page, p.gap, p.endTime, p.isLate = (Page{Changes: buffer}), nil, (time.Time{}), false; p.request != request {
		p.Reader, p.request, p.store, p.addChange = r, request, r.services.Engine, p.appendChange
	}
	if p.addOpenChange = nil; request.ListsOpenChanges {
		p.addOpenChange = p.appendOpenChange
	}
	if p.positions, err = resolvePositions(view.State.Feeds, request.Feed.ID, request.Positions); err != nil {
		return Page{}, false, err
	}
	state, span := view.State, p.positions.GetSpan()
	for _, position := range request.Positions {
		if !state.Feeds.ContainsPosition(position) {
			return Page{}, false, newGapError(position.Span, "that the cursor has read may have been lost in a rollback of disks; delete the feed and create it again")
		}
	}
	p.positions = p.positions.ReplaceEpochs(state.Feeds.Epoch)
	if err := p.readSegments(state.Feeds.Segments, span); err != nil {
		return Page{}, false, err
	}
	hot := view.Hot.GetReferences()
	p.pairs = append(append(p.pairs[:0], state.Pending...), rangestate.Pair{Generation: state.OpenGeneration, Span: state.Descriptor.Span})
	sources := append(p.sources[:0], listTableSources(hot, p.pairs, p.positions.FindMin(span))...)
	p.page.LastSequence = feedmeta.NewSequence(state.OpenGeneration, engine.CountStoredChanges(hot, state.OpenGeneration))
	for _, memtable := range view.ListMemtableChanges() {
		source := newHotSource(state.Descriptor.Span, memtable.GetGeneration(), memtable.Interval)
		source.memtable, p.page.LastSequence = memtable, max(p.page.LastSequence, source.end)
		sources = append(sources, source)
	}
	p.sources = sources
	for i := 0; i < len(sources) && p.hasRoom(); i++ {
		if err := p.readSource(&sources[i], func(feedmeta.Sequence) bool { return p.hasRoom() }); err != nil {
			return Page{}, true, err
		}
	}
	if p.hasRoom() {
		p.positions = p.positions.Raise(span, p.page.LastSequence)
	}
	p.page.Positions = p.positions
	return p.page, false, p.gap
}

// resolvePositions replaces the sequence 0 by the start of the feed, and checks that no position precedes that.
func resolvePositions(feeds *rangestate.FeedState, id feedmeta.ID, positions feedmeta.Positions) (feedmeta.Positions, error) {
	isCovered := false
	for _, registration := range feeds.GetRegistrations() {
		if registration.ID != id {
			continue
		}
		isCovered = isCovered || registration.Span.ContainsSpan(positions.GetSpan())
		first := feedmeta.NewSequence(registration.FirstGeneration, 0)
		if positions.FindMin(registration.Span) >= first {
			continue
		}
		positions = positions.Update(registration.Span, func(current feedmeta.Sequence) feedmeta.Sequence {
			if current == 0 {
				return first
			}
			return current
		})
		if positions.FindMin(registration.Span) < first {
			return nil, newGapError(registration.Span, "were not recorded yet at the cursor")
		}
	}
	if isCovered {
		return positions, nil
	}
	if gaps := feeds.ListUnregisteredSpans(id, positions.GetSpan()); len(gaps) > 0 {
		return nil, newGapError(gaps[0], "are not recorded, since a recovery has rebuilt their range; delete the feed and create it again")
	}
	return positions, nil
}

func (p *pageReader) hasRoom() bool { return p.page.ReadBytes < p.request.MaxBytes && !p.isLate }

func (p *pageReader) appendChange(change feedmeta.Change) {
	const overheadBytes = 16
	p.page.ReadBytes += len(change.Key) + len(change.Value) + overheadBytes
	if change.Kind == feedmeta.KindSpanLost {
		p.gap = newGapError(change.GetSpan(), "were lost from a replica's disk")
	} else if p.request.Part.Contains(change, p.request.Feed.KeyGroups) {
		p.page.Changes = feedmeta.AppendChange(p.page.Changes, change)
	}
}

func (p *pageReader) appendOpenChange(change feedmeta.Change) {
	if change.Value = nil; p.request.Part.Contains(change, p.request.Feed.KeyGroups) {
		p.page.OpenChanges = feedmeta.AppendChange(p.page.OpenChanges, change)
	}
}

// readSegments reads the parts of segments in span.
func (p *pageReader) readSegments(segments changeindex.List, span keyspace.Span) error {
	for i := 0; i < len(segments) && p.hasRoom(); i++ {
		segment := &segments[i]
		clipped := segment.Span.Intersect(span)
		if p.positions.FindMin(clipped) >= segment.LastSequence {
			continue
		} else if p.request.AvoidsBucket {
			return ErrNeedsBucket
		} else if p.endTime.IsZero() {
			p.endTime = p.services.Scheduler.Now().Add(maxPageDuration)
		}
		content, err := p.readExtent(segment)
		if err == nil && segment.Level == 0 {
			p.page.ReadBytes, p.isLate = p.page.ReadBytes+getCostBytes, p.services.Scheduler.Now().After(p.endTime)
			err = p.readChanges(clipped, segment.LastSequence, content)
		} else if err == nil {
			var children changeindex.List
			if children, err = decodeIndex(content, segment.Level); err == nil {
				err = p.readSegments(children, clipped)
			}
		}
		switch name := segment.Extent.Object.GetName(p.services.ClusterID); {
		case errors.Is(err, objstore.ErrNotFound):
			return newGapError(clipped, fmt.Sprintf("that follow the cursor are older than feed_retention, or the bucket has lost object %s", name))
		case objstore.IsDamage(err) || errors.Is(err, codec.ErrCorrupt):
			return newGapError(clipped, fmt.Sprintf("are in the damaged object %s: %v", name, err))
		case err != nil:
			return err
		}
	}
	return nil
}

func decodeIndex(content []byte, level uint8) (children changeindex.List, _ error) {
	if err := codec.Unmarshal(content, &children); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	if slices.ContainsFunc(children, func(child changeindex.Segment) bool { return child.Level >= level }) {
		return nil, fmt.Errorf("%w: an index segment of level %d lists one that is not below it", codec.ErrCorrupt, level)
	}
	return children, nil
}

// readExtent caches index segments, through which each page of a consumer descends again.
func (r *Reader) readExtent(segment *changeindex.Segment) ([]byte, error) {
	extent, s := segment.Extent, r.services
	if cached, isFound := r.indexes.Acquire(extent); isFound {
		defer cached.Release()
		return decompressSegment(cached.Data)
	}
	stored, err := s.Objects.Read(objstore.ReadRequest{
		Priority: objstore.PriorityRead, Name: extent.Object.GetName(s.ClusterID), Offset: extent.Offset, Length: extent.Size,
	}, func(data []byte) error {
		if checksum := codec.ComputeChecksum(data); checksum != extent.Checksum {
			return fmt.Errorf("%w: a segment has checksum %08x, expected %08x", codec.ErrCorrupt, checksum, extent.Checksum)
		}
		return nil
	}, s.Scheduler.Now().Add(getTimeout))
	if err != nil {
		return nil, err
	}
	if segment.Level > 0 {
		r.indexes.Insert(extent, stored).Release()
	}
	return decompressSegment(stored)
}

func decompressSegment(stored []byte) ([]byte, error) {
	if size, _ := s2.DecodedLen(stored); size > maxSegmentBytes {
		return nil, fmt.Errorf("%w: a segment has %d bytes, expected at most %d", codec.ErrCorrupt, size, maxSegmentBytes)
	}
	content, err := s2.Decode(nil, stored)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return content, nil
}
