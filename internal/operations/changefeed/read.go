package changefeed

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/tiering/changelog"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	lookupTimeout = 2 * time.Second
	// pageBytes ends a response, after the log entry or segment that reaches it.
	pageBytes       = 448 << 10
	pageBufferBytes = 512 << 10
	// memoryPerRead limits the reads in progress, each of which can hold a few copies of the largest log entry.
	memoryPerRead                          = 32 << 20
	minReadConcurrency, maxReadConcurrency = 4, 64
	// A page exists as a log entry, as changes, in the encoder's buffer and as a response.
	pageCopyCount, maxUncountedPageSize = 4, 1 << 20
	permitTimeout                       = time.Second
	// viewChunkLength bounds the views that a poll acquires at once, and so the time for which it stops a worker.
	viewChunkLength = 256
)

var errOverloaded = kv.NewError(kv.StatusRetry, nodeapi.OverloadMessage)

// readServer keeps nothing for a consumer, so a slow or absent one costs the node nothing.
type readServer struct {
	*nodeapi.Services
	replicas Replicas
	reader   *changelog.Reader
	// Reads that wait for the bucket have permits of their own, so they do not delay the consumers that have caught up.
	// A read of a key group waits for those of its pieces.
	hotPermits, coldPermits, groupPermits *sched.Semaphore
	// pageMemory counts each read as one of expectedPageSize bytes, if that is above maxUncountedPageSize. Its response is
	// reserved only once it is encoded.
	pageMemory       *memorybudget.Pool
	expectedPageSize atomic.Int64
	sentBytes, gaps  prometheus.Counter
	isOwner          func() bool
	// hasCurrentFeeds is set once the node has read the system state after isOwner returned true.
	hasCurrentFeeds atomic.Bool
}

func startReadServer(services *nodeapi.Services, options Options) {
	concurrency, factory := min(max(options.MemoryLimit/memoryPerRead, minReadConcurrency), maxReadConcurrency), promauto.With(services.Metrics)
	s := &readServer{
		Services: services, replicas: options.Replicas, reader: changelog.NewReader(services), isOwner: options.IsOwner,
		hotPermits: sched.NewSemaphore(services.Scheduler, concurrency), coldPermits: sched.NewSemaphore(services.Scheduler, concurrency),
		groupPermits: sched.NewSemaphore(services.Scheduler, concurrency),
		pageMemory:   options.MemoryBudget.NewPool(services.Scheduler, pageCopyCount, concurrency*2*kv.MaxValueSize),
		sentBytes:    factory.NewCounter(prometheus.CounterOpts{Name: "tierkv_feed_sent_bytes_total", Help: "Bytes of changes that the node sent to consumers."}),
		gaps:         factory.NewCounter(prometheus.CounterOpts{Name: "tierkv_feed_gaps_total", Help: "Reads of a feed that the node answered with a gap."}),
	}
	nodeapi.RegisterRangeMethod(s.Methods, feedapi.ReadRangeMethod, s.serveReadRange)
	nodeapi.RegisterNodeMethod(s.Methods, feedapi.ReadNodeMethod, s.serveReadNode)
	nodeapi.RegisterBucketMethod(services, feedapi.LocateSnapshotMethod, kv.StatusRetry, s.serveLocateSnapshot)
}

// findCurrentFeed fails with kv.StatusRetry until the node knows whether a return to old disks has interrupted the feeds.
// Writes reuse sequences before that, so an old cursor would skip them.
func (s *readServer) findCurrentFeed(reference feedapi.Reference) (feedmeta.Descriptor, error) {
	if s.hasCurrentFeeds.Load() {
		return findFeed(s.Services, reference)
	} else if !s.isOwner() {
		return feedmeta.Descriptor{}, kv.NewError(kv.StatusRetry, "node %d has not confirmed since its start that the cluster owns its objects", s.NodeID)
	}
	reference.SystemVersion = ^uint64(0)
	feed, err := findFeed(s.Services, reference)
	if err == nil {
		s.hasCurrentFeeds.Store(true)
	}
	return feed, err
}

// checkRequest fails unless all positions lie in the feed, and in the span that the caller's rights were checked for.
func (s *readServer) checkRequest(request *feedapi.ReadRequest) (feedmeta.Descriptor, error) {
	if len(request.Reads) == 0 || len(request.Reads) > feedapi.MaxReadCount {
		return feedmeta.Descriptor{}, kv.NewError(kv.StatusInvalid, "the request has %d reads, expected 1 to %d", len(request.Reads), feedapi.MaxReadCount)
	}
	feed, err := s.findCurrentFeed(request.Feed)
	if err != nil {
		return feed, err
	}
	span := request.Span.Intersect(feed.GetSpan())
	for _, read := range request.Reads {
		if err := read.Positions.Validate(); err != nil {
			return feed, kv.NewError(kv.StatusInvalid, "%v", err)
		} else if span.IsEmpty() || !span.ContainsSpan(read.Positions.GetSpan()) {
			return feed, kv.NewError(kv.StatusInvalid, "the positions of %.200s are outside %.200s", read.Positions.GetSpan(), span)
		}
	}
	return feed, request.Part.Validate()
}

// readPage clips the request to the range. It fails with a *changelog.GapError, changelog.ErrNeedsBucket or kv.StatusRetry.
// A deposed leader is a safe source: it has applied only committed entries, and a position means the same on every replica.
func (s *readServer) readPage(view *nodeapi.View, request *changelog.Request, buffer []byte) (page changelog.Page, _ error) {
	rangeID, span := view.State.Descriptor.ID, view.State.Descriptor.Span
	// A frozen range may already be part of another one, which has later changes.
	if view.State.IsFrozen() || !span.ContainsKey(request.Positions[0].Span.Start) {
		return page, kv.NewError(kv.StatusRetry, "range %d is being split or merged", rangeID)
	}
	request.Positions = request.Positions.Clip(span)
	page, isHotError, err := s.reader.ReadPage(view, request, buffer)
	if isHotError {
		s.Host.ReportHotError(rangeID, err)
	}
	isAhead := func(position feedmeta.Position) bool { return position.Sequence > page.LastSequence }
	if _, isGap := errors.AsType[*changelog.GapError](err); err != nil && !isGap && !errors.Is(err, changelog.ErrNeedsBucket) {
		err = kv.NewError(kv.StatusRetry, "changes of range %d: %v", rangeID, err)
	} else if err == nil && slices.ContainsFunc(page.Positions, isAhead) {
		err = &changelog.GapError{Reason: fmt.Sprintf("the cursor is ahead of range %d, so the cluster has returned to an earlier time", rangeID)}
	}
	return page, err
}

func (s *readServer) runWithPermit(permits *sched.Semaphore, run func() error) error {
	if !permits.Acquire(1, s.Scheduler.Now().Add(permitTimeout)) {
		return errOverloaded
	}
	defer permits.Release(1)
	if size := s.expectedPageSize.Load(); size > maxUncountedPageSize && permits == s.hotPermits {
		if !s.pageMemory.Acquire(size, s.Scheduler.Now().Add(permitTimeout)) {
			return errOverloaded
		}
		defer s.pageMemory.Release(size)
	}
	return run()
}

// recordResponse lets expectedPageSize follow the largest of the recent pages.
func (s *readServer) recordResponse(response *feedapi.ReadResponse) {
	size, expectedSize := int64(len(response.Changes)), s.expectedPageSize.Load()
	s.sentBytes.Add(float64(size))
	s.expectedPageSize.Store(max(min(size, kv.MaxValueSize), expectedSize-expectedSize/8))
}

func (s *readServer) serveReadRange(target nodeapi.RangeTarget, request feedapi.ReadRequest) (response feedapi.ReadResponse, _ error) {
	feed, err := s.checkRequest(&request)
	if err != nil {
		return response, err
	} else if request.IsGroup {
		return s.serveGroup(request)
	}
	read := &changelog.Request{Feed: &feed, Part: request.Part, Positions: request.Reads[0].Positions, AvoidsBucket: true, MaxBytes: pageBytes}
	if request.IsProbe {
		read.MaxBytes = 0
	} else if request.PieceBytes > 0 {
		read.MaxBytes = min(request.PieceBytes, pageBytes)
	}
	read.ListsOpenChanges = request.PieceBytes > 0 || s.mayDivideGroup(&request, read.Positions)
	var buffer []byte
	readRange := func() error {
		view, term, isLeader := s.replicas.AcquireLeaderView(target.State.Descriptor.ID)
		if !isLeader {
			return kv.NewError(kv.StatusRetry, "node %d no longer leads range %d", s.NodeID, target.State.Descriptor.ID)
		}
		defer view.Release()
		if buffer == nil && !request.IsProbe {
			buffer = bytepool.Take(pageBufferBytes)
		}
		page, err := s.readPage(&view, read, buffer)
		if !read.AvoidsBucket {
			s.Admission.ChargeRunTime(admission.Feed, admission.EstimateTransfers(0, int64(page.ReadBytes)))
		}
		route := kv.Route{Descriptor: view.State.Descriptor, Leader: s.NodeID, Term: term}
		response = feedapi.ReadResponse{Changes: page.Changes, Route: &route, Results: []feedapi.RangeResult{{LastSequence: page.LastSequence, Positions: page.Positions}}}
		if request.PieceBytes > 0 {
			response.OpenChanges = page.OpenChanges
		} else if group := s.findDividedGroup(&request, &page); group != nil {
			response = feedapi.ReadResponse{Changes: page.Changes[:0], Route: &route, DividedGroup: group}
		}
		return err
	}
	if feed.IsInterrupted {
		err = &changelog.GapError{Reason: "a recovery or a rollback of disks has interrupted the feed; delete the feed and create it again"}
	} else if err = s.runWithPermit(s.hotPermits, readRange); errors.Is(err, changelog.ErrNeedsBucket) {
		if err, read.AvoidsBucket = errOverloaded, false; s.Admission.AwaitAllowanceUntil(admission.Feed, admission.EstimateTransfers(1, 0), s.Scheduler.Now().Add(permitTimeout)) {
			err = s.runWithPermit(s.coldPermits, readRange)
		}
	}
	if gap, isGap := errors.AsType[*changelog.GapError](err); isGap {
		// Ranges stop recording a deleted feed, of which this node may not have learned yet.
		request.Feed.SystemVersion = ^uint64(0)
		if _, err := findFeed(s.Services, request.Feed); err != nil {
			return feedapi.ReadResponse{}, err
		}
		s.gaps.Inc()
		return feedapi.ReadResponse{Gap: gap.Reason}, nil
	}
	s.recordResponse(&response)
	return response, err
}

// serveReadNode leaves every failure, gaps included, to serveReadRange, whose state is known to be current.
func (s *readServer) serveReadNode(request feedapi.ReadRequest) (response feedapi.ReadResponse, _ error) {
	feed, err := s.checkRequest(&request)
	if err != nil {
		return response, err
	} else if feed.IsInterrupted {
		return response, kv.NewError(kv.StatusFailed, "feed %q is interrupted", feed.Name)
	}
	err = s.runWithPermit(s.hotPermits, func() error {
		response.Changes, response.Results = bytepool.Take(pageBufferBytes), make([]feedapi.RangeResult, 0, len(request.Reads))
		pageRequest, yielder := &changelog.Request{Feed: &feed, Part: request.Part, AvoidsBucket: true, MaxBytes: pageBytes}, s.Scheduler.NewYielder()
		views := make([]nodeapi.FeedView, 0, min(len(request.Reads), viewChunkLength))
		for reads := range slices.Chunk(request.Reads, viewChunkLength) {
			if pageRequest.MaxBytes <= 0 {
				break
			}
			views = views[:0]
			for _, read := range reads {
				views = append(views, nodeapi.FeedView{RangeID: read.RangeID, Positions: read.Positions})
			}
			s.replicas.AcquireFeedViews(views)
			for i := range views {
				if yielder.YieldIfDue(); pageRequest.MaxBytes > 0 {
					s.appendResult(&response, &views[i], &request, pageRequest)
				}
				if views[i].View.State != nil {
					views[i].View.Release()
				}
			}
		}
		return nil
	})
	s.recordResponse(&response)
	return response, err
}

// appendResult reads one range of a poll, and subtracts its work from request.MaxBytes.
func (s *readServer) appendResult(response *feedapi.ReadResponse, view *nodeapi.FeedView, poll *feedapi.ReadRequest, request *changelog.Request) {
	var result feedapi.RangeResult
	if request.Positions = view.Positions; view.IsAtLastChange {
		result.LastSequence = view.Positions[0].Sequence
	} else if view.View.State != nil {
		request.ListsOpenChanges = s.mayDivideGroup(poll, view.Positions)
		page, err := s.readPage(&view.View, request, response.Changes)
		if err == nil && s.findDividedGroup(poll, &page) == nil {
			response.Changes, request.MaxBytes, result.LastSequence = page.Changes, request.MaxBytes-page.ReadBytes, page.LastSequence
			if page.Positions[0] != (feedmeta.Position{Span: view.Positions.GetSpan(), Sequence: page.LastSequence, Epoch: view.Positions[0].Epoch}) {
				result.Positions = page.Positions
			}
		}
	}
	response.Results = append(response.Results, result)
}

func (s *readServer) serveLocateSnapshot(request feedapi.LocateRequest) (positions feedmeta.Positions, _ error) {
	feed, err := findFeed(s.Services, request.Feed)
	if err != nil {
		return nil, err
	}
	snapshot, isFound := s.Host.GetSystemState().Snapshots.FindByID(snapshotmeta.ID(request.Snapshot))
	switch {
	case !isFound:
		return nil, kv.NewError(kv.StatusInvalid, "the snapshot has been deleted or has expired")
	case !slices.Contains(snapshot.FeedIDs, feed.ID):
		return nil, kv.NewError(kv.StatusInvalid, "snapshot %q is older than feed %q; create the snapshot after the feed", snapshot.Name, feed.Name)
	case request.Span.IsEmpty() || !snapshot.GetSpan().ContainsSpan(request.Span):
		return nil, kv.NewError(kv.StatusInvalid, "snapshot %q holds only the keys with prefix %.80q; read the feed with that prefix", snapshot.Name, snapshot.Prefix)
	}
	store := snapshotstore.Store{Objects: s.Objects, Scheduler: s.Scheduler, Priority: objstore.PriorityRead, RequestTimeout: requestTimeout}
	index, err := store.ReadIndex(snapshot)
	if err != nil && !objstore.IsDamage(err) {
		return nil, kv.NewError(kv.StatusRetry, "%v", err)
	} else if err != nil {
		return nil, fmt.Errorf("snapshot %q is damaged: %w", snapshot.Name, err)
	}
	for _, entry := range index.SelectOverlapping(request.Span) {
		position := feedmeta.Position{Span: entry.Span.Intersect(request.Span), Sequence: feedmeta.NewSequence(entry.NextGeneration, 0), Epoch: entry.FeedEpoch}
		positions = feedmeta.AppendPosition(positions, position)
	}
	return positions, nil
}
