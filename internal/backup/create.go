package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/gc"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/rangewalk"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// confirmationCount is how often each chunk must be read the same again before its object, and not the transfer, counts as damaged.
const confirmationCount = 3

// An object is read in chunks whose responses fit a node's pooled buffers, chunkConcurrency at a time.
const (
	readChunkSize    = 1<<20 - 4<<10
	chunkConcurrency = 4
)

type creator struct {
	job
	router    *router.Router
	summary   *Summary
	nodeCount int
	// hasUnavailableRoute is set once requestChunk has timed out.
	hasUnavailableRoute atomic.Bool
	// isBeingDeleted is the result of announceBackup.
	isBeingDeleted map[string]bool
	// storedSizes holds the objects that the location had at the start, by name.
	storedSizes map[string]int64
	// isIntact holds the objects whose copy in the location this backup has written or checked.
	isIntact map[manifest.ObjectID]bool
	// damages holds the reason for each object that the cluster could not supply.
	damages map[manifest.ObjectID]error
}

// Create adds a backup to options.Location. It includes every write that was acknowledged before the call.
// If it had to leave out ranges, it returns the report together with the error of Summary.CheckComplete.
//
// It pins nothing in the cluster. Once all ranges are uploaded, any later manifest of a span will do (I2), so a span whose object
// the collector has deleted is copied again from its current manifest.
func Create(r *router.Router, options Options) (Report, error) {
	c := &creator{job: job{Options: options, scheduler: r.GetScheduler()}, router: r, damages: map[manifest.ObjectID]error{}}
	c.isIntact = map[manifest.ObjectID]bool{}
	summary, err := c.beginBackup()
	if err != nil {
		return Report{}, err
	}
	c.beginPhase("uploading ranges", 0, 0)
	upload := func(options rangewalk.Options, onCovered func(keyspace.Span)) error {
		return tiering.UploadRanges(r, options, onCovered)
	}
	if summary.MissingSpans, err = c.walkAvailable([]keyspace.Span{keyspace.UserSpan}, upload); err != nil {
		return Report{}, fmt.Errorf("upload the hot data: %w", err)
	}
	var ranges []Range
	for remaining := keyspace.UserSpan.ListGaps(summary.MissingSpans); len(remaining) > 0; {
		var copied []Range
		if copied, remaining, err = c.copySpans(remaining); err != nil {
			return Report{}, err
		}
		ranges = append(ranges, copied...)
	}
	return c.finishBackup(ranges)
}

func (c *creator) finishBackup(ranges []Range) (Report, error) {
	summary := c.summary
	if len(ranges) == 0 {
		return Report{}, kv.NewError(kv.StatusRetry, "no range has a quorum")
	}
	for _, span := range summary.MissingSpans {
		ranges = append(ranges, Range{Span: span})
	}
	sortRanges(ranges)
	if err := validateRanges(ranges); err != nil {
		return Report{}, fmt.Errorf("the cluster's manifests are invalid: %w", err)
	}
	objects := listReferencedObjects(ranges)
	summary.RangeCount, summary.ObjectCount, summary.ObjectBytes, summary.FinishedAt = len(ranges), len(objects), sumSizes(objects), c.scheduler.Now().UTC()
	c.report.Summary = summary
	// The second check decides: an expiry that removes the marker later will see the summary.
	err := checkMarker(c.Location, summary)
	if err == nil {
		err = cmp.Or(writeCatalog(c.Location, summary, ranges), checkMarker(c.Location, summary))
	}
	return c.report, cmp.Or(err, summary.CheckComplete())
}

func (c *creator) beginBackup() (*Summary, error) {
	summary := &Summary{StartedAt: c.scheduler.Now().UTC()}
	state, isCopy, err := c.readSystemState()
	if err != nil {
		return nil, fmt.Errorf("read the system range: %w", err)
	}
	summary.HasUnconfirmedSettings, c.nodeCount = isCopy, len(state.Nodes)
	if err := state.Restore.CheckInactive(); err != nil {
		return nil, err
	}
	c.summary, summary.ClusterID, summary.Users = summary, state.ClusterID, state.Users
	summary.Settings, summary.RetentionRules = state.Settings.ListAssignments(), state.Retention.Rules
	if summary.ID, err = chooseID(c.Location, c.scheduler.Random().Uint32()); err != nil {
		return nil, err
	}
	if c.isBeingDeleted, err = announceBackup(c.Location, summary); err != nil {
		return nil, err
	}
	if c.storedSizes, err = c.Location.ListFiles(getObjectDirectory(c.summary.ClusterID)); err != nil {
		return nil, fmt.Errorf("list the objects of earlier backups: %w", err)
	}
	return summary, nil
}

// copySpans reads the current manifests of spans and copies their objects. It returns the ranges that are complete, and the spans of the others.
func (c *creator) copySpans(spans []keyspace.Span) (copied []Range, remaining []keyspace.Span, err error) {
	current, err := c.readRanges()
	if err != nil {
		return nil, nil, fmt.Errorf("read the manifests: %w", err)
	}
	ranges := clipRanges(current, spans)
	c.recordGaps(spans, ranges)
	isNeeded := map[manifest.ObjectID]bool{}
	for _, o := range listReferencedObjects(ranges) {
		// No manifest that is read after a deletion names the deleted object (I8), so this one is lost.
		if damage := c.damages[o.id]; damage != nil {
			return nil, nil, fmt.Errorf("object %s of the cluster is damaged; `tierkv verify` may be able to repair it: %w", o.id, damage)
		}
		if c.isBeingDeleted[o.id.String()] {
			return nil, nil, fmt.Errorf("the copy of object %s is being deleted; let `tierkv backup expire` finish first", o.id)
		}
		isNeeded[o.id] = !c.isIntact[o.id]
	}
	// An object is copied once, so the tables of ranges outside spans are checked too.
	objects := slices.DeleteFunc(listReferencedObjects(current), func(o *object) bool { return !isNeeded[o.id] })
	if objects, err = c.selectMissingObjects(c.copyOnNodes(objects)); err != nil {
		return nil, nil, err
	}
	if err := c.copyObjects(objects); err != nil {
		return nil, nil, err
	}
	isDamaged := func(o *object) bool { return c.damages[o.id] != nil }
	for _, r := range ranges {
		if len(c.damages) > 0 && slices.ContainsFunc(listReferencedObjects([]Range{r}), isDamaged) {
			remaining = append(remaining, r.Span)
		} else {
			copied = append(copied, r)
		}
	}
	return copied, remaining, nil
}

// readRanges returns disjoint ranges, in order, that cover the keys of all ranges with a quorum.
func (c *creator) readRanges() (ranges []Range, _ error) {
	c.beginPhase("reading manifests", 0, 0)
	var mutex sync.Mutex
	read := func(options rangewalk.Options, onCovered func(keyspace.Span)) error {
		return gc.WalkManifests(c.router, options, func(m gc.RangeManifest) {
			onCovered(m.Span)
			mutex.Lock()
			defer mutex.Unlock()
			ranges = append(ranges, Range{Span: m.Span, Manifest: m.Manifest, IsManualBoundary: m.IsManualBoundary})
		})
	}
	_, err := c.walkAvailable(keyspace.UserSpan.ListGaps(c.summary.MissingSpans), read)
	return removeOverlaps(ranges), err
}

// recordGaps adds the parts of spans that ranges do not cover to the summary.
func (c *creator) recordGaps(spans []keyspace.Span, ranges []Range) {
	covered := keyspace.UserSpan.ListGaps(spans)
	for _, r := range ranges {
		covered = append(covered, r.Span)
	}
	c.summary.MissingSpans = append(c.summary.MissingSpans, keyspace.UserSpan.ListGaps(covered)...)
}

// copyOnNodes returns the objects that it does not record in isIntact.
func (c *creator) copyOnNodes(objects []*object) []*object {
	isStored := func(o *object) bool { return c.storedSizes[o.id.String()] == o.size }
	for _, o := range objects {
		c.isIntact[o.id] = true
	}
	if c.ShouldTrustStoredObjects {
		objects = slices.DeleteFunc(objects, isStored)
	}
	remaining := c.delegateObjects(c.router, c.nodeCount, objects, func(o *object) directRequest {
		return directRequest{ProofName: c.summary.getMarkerName(), Object: o.id, IsStored: isStored(o)}
	})
	for _, o := range remaining {
		delete(c.isIntact, o.id)
	}
	return remaining
}

func sortRanges(ranges []Range) {
	slices.SortStableFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
}

// removeOverlaps sorts ranges, and gives each key to the first that holds it. Manifests of different times must never be mixed for one key.
func removeOverlaps(ranges []Range) (disjoint []Range) {
	sortRanges(ranges)
	uncovered := keyspace.UserSpan
	for _, r := range ranges {
		if !r.Span.Overlaps(uncovered) {
			continue
		}
		disjoint = append(disjoint, r.clipToSpan(uncovered))
		if uncovered.Start = r.Span.End; r.Span.End == "" {
			break
		}
	}
	return disjoint
}

// clipRanges returns the parts of sorted, disjoint ranges that lie in spans.
func clipRanges(ranges []Range, spans []keyspace.Span) (clipped []Range) {
	for _, span := range spans {
		index := sort.Search(len(ranges), func(i int) bool { return ranges[i].Span.End == "" || ranges[i].Span.End > span.Start })
		for ; index < len(ranges) && ranges[index].Span.Overlaps(span); index++ {
			clipped = append(clipped, ranges[index].clipToSpan(span))
		}
	}
	return clipped
}

// selectMissingObjects returns the objects of which the location has no intact copy, and records the others in isIntact.
func (c *creator) selectMissingObjects(objects []*object) ([]*object, error) {
	stored := slices.DeleteFunc(slices.Clone(objects), func(o *object) bool { return c.storedSizes[o.id.String()] != o.size })
	damages, err := c.checkObjects(c.summary, stored)
	if err != nil {
		return nil, err
	}
	for index, o := range stored {
		c.isIntact[o.id] = damages[index] == nil
	}
	return slices.DeleteFunc(objects, func(o *object) bool { return c.isIntact[o.id] }), nil
}

// copyObjects records each object in isIntact or in damages.
func (c *creator) copyObjects(objects []*object) error {
	damages := make([]error, len(objects))
	err := c.processObjects("copying objects", objects, func(index int) error {
		o := objects[index]
		data, err := c.fetchVerifiedObject(o)
		if objstore.IsDamage(err) {
			damages[index] = err
			return nil
		} else if err != nil {
			return fmt.Errorf("read object %s from the cluster: %w", o.id, err)
		}
		name := getObjectName(c.summary.ClusterID, o)
		if err := c.Location.WriteFile(name, data); err != nil {
			return describeFileError(name, err)
		}
		c.recordCopy(o)
		return nil
	})
	if err != nil {
		return err
	}
	for index, o := range objects {
		if damages[index] != nil {
			c.damages[o.id] = damages[index]
		} else {
			c.isIntact[o.id] = true
		}
	}
	return nil
}

// fetchVerifiedObject repairs bad transfers chunk by chunk, since every read of a large object may have one somewhere.
func (c *creator) fetchVerifiedObject(o *object) ([]byte, error) {
	data := make([]byte, o.size)
	chunks := slices.Collect(slices.Chunk(data, readChunkSize))
	var hasFailed atomic.Bool
	for round := 0; ; round++ {
		err := sched.RunParallel(c.scheduler, len(chunks), chunkConcurrency, func(index int) error {
			for chunk := chunks[index]; !hasFailed.Load(); {
				fetched, err := c.fetchChunk(o, int64(index)*readChunkSize, int64(len(chunk)))
				if err != nil {
					hasFailed.Store(true)
					return err
				}
				isSettled := round == 0 || bytes.Equal(chunk, fetched)
				if copy(chunk, fetched); isSettled {
					break
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if err := o.verifyContent(data); err == nil || round == confirmationCount {
			return data, err
		}
	}
}

func (c *creator) fetchChunk(o *object, offset, length int64) ([]byte, error) {
	response, err := c.requestChunk(o.key, readRequest{Object: o.id, Offset: offset, Length: length})
	switch {
	case err != nil:
		return nil, err
	case response.Damage != "":
		return nil, fmt.Errorf("%w at its full size: %s", objstore.ErrNotFound, response.Damage)
	case int64(len(response.Data)) != length:
		return nil, fmt.Errorf("a node returned %d bytes at offset %d, expected %d", len(response.Data), offset, length)
	}
	return response.Data, nil
}
