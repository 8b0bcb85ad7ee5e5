package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/gc"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// confirmationCount is how often each chunk must be read the same again before its object, and not the transfer, counts as damaged.
const confirmationCount = 3

type creator struct {
	job
	router  *router.Router
	summary *Summary
	// storedSizes holds the objects that the location had at the start, by name.
	storedSizes map[string]int64
	// isIntact holds the objects whose copy in the location this backup has written or checked.
	isIntact map[manifest.ObjectID]bool
	// damages holds the reason for each object that the cluster could not supply.
	damages map[manifest.ObjectID]error
}

// Create adds a backup to options.Location. It includes every write that was acknowledged before the call.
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
	if err := tiering.UploadAll(r, c.Deadline, func() { c.recordStep(0) }); err != nil {
		return Report{}, fmt.Errorf("upload the hot data: %w", err)
	}
	var ranges []Range
	for remaining := []keyspace.Span{keyspace.UserSpan}; len(remaining) > 0; {
		var copied []Range
		if copied, remaining, err = c.copySpans(remaining); err != nil {
			return Report{}, err
		}
		ranges = append(ranges, copied...)
	}
	sortRanges(ranges)
	if err := validateRanges(ranges); err != nil {
		return Report{}, fmt.Errorf("the cluster's manifests are invalid: %w", err)
	}
	objects := listReferencedObjects(ranges)
	summary.RangeCount, summary.ObjectCount, summary.ObjectBytes, summary.FinishedAt = len(ranges), len(objects), sumSizes(objects), c.scheduler.Now().UTC()
	c.report.Summary = summary
	return c.report, writeCatalog(c.Location, summary, ranges)
}

func (c *creator) beginBackup() (*Summary, error) {
	summary := &Summary{StartedAt: c.scheduler.Now().UTC()}
	state, err := admin.GetSystemState(c.router, c.Deadline)
	if err != nil {
		return nil, err
	}
	if err := state.Restore.CheckInactive(); err != nil {
		return nil, err
	}
	c.summary, summary.ClusterID, summary.Users = summary, state.ClusterID, state.Users
	summary.Settings = state.Settings.ListAssignments()
	if summary.ID, err = chooseID(c.Location, c.scheduler.Random().Uint32()); err != nil {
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
	isNeeded := map[manifest.ObjectID]bool{}
	for _, o := range listReferencedObjects(ranges) {
		// No manifest that is read after a deletion names the deleted object (I8), so this one is lost.
		if damage := c.damages[o.id]; damage != nil {
			return nil, nil, fmt.Errorf("object %s of the cluster is damaged; `tierkv verify` may be able to repair it: %w", o.id, damage)
		}
		isNeeded[o.id] = !c.isIntact[o.id]
	}
	// An object is copied once, so the tables of ranges outside spans are checked too.
	objects := slices.DeleteFunc(listReferencedObjects(current), func(o *object) bool { return !isNeeded[o.id] })
	if objects, err = c.selectMissingObjects(objects); err != nil {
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

// readRanges returns disjoint ranges, in order, that cover all user keys.
func (c *creator) readRanges() (ranges []Range, _ error) {
	c.beginPhase("reading manifests", 0, 0)
	err := gc.VisitManifests(c.router, c.Deadline, func(m gc.RangeManifest) {
		ranges = append(ranges, Range{Span: m.Span, Manifest: m.Manifest, IsManualBoundary: m.IsManualBoundary})
		c.recordStep(0)
	})
	return removeOverlaps(ranges), err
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
	damages := make([]error, len(stored))
	if !c.ShouldTrustStoredObjects {
		var err error
		if damages, err = c.checkObjects(c.summary, stored); err != nil {
			return nil, err
		}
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
	for round := 0; ; round++ {
		for offset := int64(0); offset < o.size; offset += chunkSize {
			chunk := data[offset:min(offset+chunkSize, o.size)]
			for isSettled := false; !isSettled; {
				fetched, err := c.fetchChunk(o, offset, int64(len(chunk)))
				if err != nil {
					return nil, err
				}
				isSettled = round == 0 || bytes.Equal(chunk, fetched)
				copy(chunk, fetched)
			}
		}
		if err := o.verifyContent(data); err == nil || round == confirmationCount {
			return data, err
		}
	}
}

func (c *creator) fetchChunk(o *object, offset, length int64) ([]byte, error) {
	response, err := router.CallRange(c.router, readObject, o.key, readRequest{Object: o.id, Offset: offset, Length: length}, c.Deadline)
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
