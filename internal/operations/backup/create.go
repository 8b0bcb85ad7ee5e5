package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

type creator struct {
	job
	router *router.Router
	// indexed is Location for all files but objects.
	indexed   *indexedLocation
	summary   *Summary
	nodeCount int
	// hasUnavailableRoute is set once requestChunk has timed out.
	hasUnavailableRoute atomic.Bool
	// isBeingDeleted is the result of announceBackup.
	isBeingDeleted deletionSet
	// storedSizes holds the objects that the location listed at the start or has received since, by name.
	storedSizes map[string]int64
	// checkedTables holds the tables that earlier rounds needed, and found intact in the location.
	checkedTables map[manifest.ObjectID]map[int64]table.Info
	// damages holds the reason for each object that the cluster could not supply.
	damages map[manifest.ObjectID]error
	// roundCount counts the temporary snapshots that were requested.
	roundCount int
	// wasSuspected holds the objects that have had their second read.
	wasSuspected map[manifest.ObjectID]bool
}

// Create adds a backup to options.Location. It includes every write that was acknowledged before the call.
// If it had to leave out ranges, or is not one instant, it returns the report together with the error of Summary.CheckComplete.
// Likewise it finishes a backup that a lifecycle rule will damage, and returns ErrExpiring.
func Create(r *router.Router, options Options) (Report, error) {
	c := &creator{job: job{Options: options, scheduler: r.GetScheduler()}, router: r, damages: map[manifest.ObjectID]error{}}
	c.wasSuspected = map[manifest.ObjectID]bool{}
	c.indexed = newIndexedLocation(c.Location)
	c.checkedTables = map[manifest.ObjectID]map[int64]table.Info{}
	if err := c.beginBackup(); err != nil {
		return Report{}, err
	}
	ranges, err := c.copyInstant()
	if errors.Is(err, errNoSnapshot) {
		ranges, err = c.copyAfterSnapshotFailure(err)
	}
	if err != nil {
		return Report{}, err
	}
	if err := c.refreshSummary(); err != nil {
		return Report{}, err
	}
	return c.finishBackup(ranges)
}

// copyAfterSnapshotFailure copies each range by itself, which waits for the bucket. If all ranges were available, the
// cause of snapshotErr has probably ended, and another snapshot needs few further objects.
func (c *creator) copyAfterSnapshotFailure(snapshotErr error) ([]Range, error) {
	ranges, err := c.copyEachRange()
	if err == nil && len(c.summary.MissingSpans) == 0 {
		var instantRanges []Range
		if instantRanges, snapshotErr = c.copyInstant(); !errors.Is(snapshotErr, errNoSnapshot) {
			return instantRanges, snapshotErr
		}
	}
	c.report.InstantNotice = "The backup is not one instant across keys, since " + snapshotErr.Error()
	return ranges, err
}

// copyEachRange pins nothing in the cluster. A span whose object the collector has deleted is exported and copied again.
func (c *creator) copyEachRange() (ranges []Range, _ error) {
	for remaining := []keyspace.Span{keyspace.UserSpan}; len(remaining) > 0; {
		exported, err := c.exportRanges(remaining)
		if err != nil {
			return nil, fmt.Errorf("upload the hot data: %w", err)
		}
		c.recordGaps(remaining, exported)
		var copied []Range
		if copied, remaining, err = c.copyRanges(exported); err != nil {
			return nil, err
		}
		ranges = append(ranges, copied...)
	}
	return ranges, nil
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
	for index, r := range ranges {
		// The clipped range has its own references.
		ranges[index] = r.clipToSpan(r.Span)
		for reference := range ranges[index].Manifest.ListReferences() {
			reference.Table.Object = c.isBeingDeleted.chooseCopyID(reference.Table.Object)
		}
	}
	objects := listReferencedObjects(ranges)
	summary.RangeCount, summary.ObjectCount, summary.ObjectBytes, summary.FinishedAt = len(ranges), len(objects), sumSizes(objects), c.scheduler.Now().UTC()
	c.report.Summary = summary
	content := &contents{Summary: summary, ranges: ranges, objects: objects}
	// This check does not rely on what the nodes have answered.
	sizeErr := content.checkObjectSizes(c.Location)
	if err := cmp.Or(checkMarker(c.indexed, summary), sizeErr); err != nil {
		return c.report, err
	}
	if err := writeContents(c.indexed, summary, ranges); err != nil {
		return c.report, err
	}
	return c.report, cmp.Or(confirmBackup(c.indexed, content), summary.CheckComplete(), checkExpiration(c.Location))
}

func (c *creator) beginBackup() error {
	summary := &Summary{StartedAt: c.scheduler.Now().UTC(), NeedsConfirmation: true}
	if err := checkClusterVersion(c.router, c.Deadline); err != nil {
		return err
	}
	state, isCopy, err := c.readSystemState()
	if err != nil {
		return fmt.Errorf("read the system range: %w", err)
	}
	summary.HasUnconfirmedSettings, c.nodeCount = isCopy, len(state.Nodes)
	if err := state.Restore.CheckInactive(); err != nil {
		return err
	}
	c.summary, summary.ClusterID, summary.Users, summary.Revocations = summary, state.ClusterID, state.Users, state.Revocations
	summary.Settings, summary.RetentionRules, summary.KeyGroups = state.Settings.ListAssignments(), state.Retention.Rules, state.KeyGroups
	c.addImportRecords(state.Imports.Records)
	if err := c.adoptClusterVersion(state.GetClusterVersion()); err != nil {
		return err
	}
	if summary.ID, err = chooseID(c.indexed, summary.ClusterID, c.scheduler.Random().Uint32()); err != nil {
		return err
	}
	if c.isBeingDeleted, err = announceBackup(c.indexed, summary); err != nil {
		return err
	}
	if c.storedSizes, err = c.Location.ListFiles(getObjectDirectory(summary.ClusterID)); err != nil {
		return fmt.Errorf("list the objects of the backup: %w", err)
	}
	return nil
}

// adoptClusterVersion selects the format.
func (c *creator) adoptClusterVersion(clusterVersion int) error {
	c.summary.ClusterVersion = max(clusterVersion, version.PreviousCluster)
	return c.indexed.importCluster(c.summary.ClusterID)
}

// addImportRecords keeps the earlier record of an import that has ended, since the backup may have caught it open.
func (c *creator) addImportRecords(records []importmeta.Record) {
	for _, record := range records {
		isKnown := slices.ContainsFunc(c.summary.Imports, func(r importmeta.Record) bool { return r.ID == record.ID })
		if isKnown || record.Phase == importmeta.PhaseAborted {
			continue
		}
		// A restore takes only the first of two active imports that overlap, which must be the one with all their keys.
		c.summary.Imports = append(slices.DeleteFunc(c.summary.Imports, func(r importmeta.Record) bool {
			return r.IsActive() && record.IsActive() && strings.HasPrefix(string(r.Prefix), string(record.Prefix))
		}), record)
	}
}

// refreshSummary follows the last export, whose manifests have the formats of a finalization during the backup, and
// the deletions of an import that has begun during it.
func (c *creator) refreshSummary() error {
	// Neither happens without the system range.
	if c.summary.ClusterVersion == version.Cluster && c.summary.HasUnconfirmedSettings {
		return nil
	}
	state, _, err := c.readSystemState()
	if err != nil {
		return fmt.Errorf("read the system range: %w", err)
	}
	if c.addImportRecords(state.Imports.Records); c.summary.ClusterVersion == version.Cluster {
		return nil
	}
	return c.adoptClusterVersion(state.GetClusterVersion())
}

// copyRanges copies the objects of ranges. It returns the ranges that are complete, and the spans of the others.
func (c *creator) copyRanges(ranges []Range) (copied []Range, remaining []keyspace.Span, _ error) {
	objects := listReferencedObjects(ranges)
	for _, o := range objects {
		// No manifest that is read after a deletion names the deleted object (I8), so this one is lost, or got a transient 404.
		if damage := c.damages[o.id]; errors.Is(damage, objstore.ErrNotFound) && !c.wasSuspected[o.id] {
			o.isSuspected, c.wasSuspected[o.id] = true, true
		} else if damage != nil {
			return nil, nil, fmt.Errorf("object %s of the cluster is damaged; `tierkv verify` may be able to repair it: %w", o.id, damage)
		}
	}
	if err := c.storeObjects(objects); err != nil {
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

// exportRanges returns disjoint ranges, in order, that cover those keys of spans whose ranges have a quorum.
func (c *creator) exportRanges(spans []keyspace.Span) (ranges []Range, _ error) {
	c.beginPhase("uploading ranges", 0, 0)
	var mutex sync.Mutex
	err := c.walkAvailable(spans, func(options rangewalk.Options, onCovered func(keyspace.Span)) error {
		return tiering.ExportRanges(c.router, options, func(exported tiering.ExportedRange) {
			onCovered(exported.Span)
			mutex.Lock()
			defer mutex.Unlock()
			ranges = append(ranges, Range(exported))
		})
	})
	return clipRanges(removeOverlaps(ranges), spans), err
}

// recordGaps adds the parts of spans that ranges do not cover to the summary.
func (c *creator) recordGaps(spans []keyspace.Span, ranges []Range) {
	covered := keyspace.UserSpan.ListGaps(spans)
	for _, r := range ranges {
		covered = append(covered, r.Span)
	}
	c.summary.MissingSpans = append(c.summary.MissingSpans, keyspace.UserSpan.ListGaps(covered)...)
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
