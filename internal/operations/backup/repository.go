package backup

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	summaryDirectory = "backups"
	partRoot         = "ranges"
	objectRoot       = "objects"
	// A part ends with the range at which it reaches either limit.
	maxPartReferenceCount = 1 << 16
	maxPartSize           = 16 << 20
	// maxReadablePartSize admits the parts of earlier releases, which only maxPartReferenceCount ended.
	maxReadablePartSize = 1 << 36
)

var (
	// ErrNoBackup is wrapped by the error for a location without a complete backup, or without the requested one.
	ErrNoBackup = errors.New("no complete backup")
	// ErrAmbiguous is wrapped by the error for a location with backups of several clusters, if none was selected.
	ErrAmbiguous = errors.New("the location holds backups of several clusters")
	// ErrIncomplete is wrapped by the error of Summary.CheckComplete.
	ErrIncomplete = errors.New("the backup is incomplete")
	// ErrDamaged is wrapped by the error for a file of a backup that is missing, truncated or corrupt.
	ErrDamaged = errors.New("the backup is damaged")

	// IDs have a fixed width, so they sort by sequence number.
	idPattern = regexp.MustCompile(`^[0-9]{8}-[0-9a-f]{8}$`)
)

func isBackupID(name string) bool { return idPattern.MatchString(name) && name != formatGuardID }

func getPartDirectory(id string) string { return partRoot + "/" + id }

func getPartName(id string, index int) string {
	return fmt.Sprintf("%s/%d", getPartDirectory(id), index)
}

func getObjectDirectory(clusterID keyspace.ClusterID) string {
	return objectRoot + "/" + clusterID.String()
}

func getObjectName(clusterID keyspace.ClusterID, o *object) string {
	return getObjectDirectory(clusterID) + "/" + o.copyID.String()
}

// describeFileError adds the name of the file, and ErrDamaged where it applies.
func describeFileError(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case objstore.IsDamage(err):
		return fmt.Errorf("%w: file %s: %w", ErrDamaged, name, err)
	}
	return fmt.Errorf("file %s of the backup: %w", name, err)
}

// listIDs returns the IDs of the summaries, oldest first, and their sizes.
func listIDs(location Location) (ids []string, sizes map[string]int64, err error) {
	if sizes, err = location.ListFiles(summaryDirectory); err != nil {
		return nil, nil, fmt.Errorf("list the backups: %w", err)
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return !isBackupID(name) })
	return slices.Sorted(maps.Keys(sizes)), sizes, nil
}

func getSequence(id string) int {
	text, _, _ := strings.Cut(id, "-")
	sequence, _ := strconv.Atoi(text)
	return sequence
}

// chooseID returns an ID that sorts after those of all finished backups, and of those that the cluster has begun,
// whatever the clock says. Two backups get one sequence number only if each began before the other read a manifest,
// or if one was cancelled and can never be confirmed.
func chooseID(location *indexedLocation, clusterID keyspace.ClusterID, suffix uint32) (string, error) {
	if err := location.discoverBackups(clusterID); err != nil {
		return "", fmt.Errorf("list the unfinished backups: %w", err)
	}
	ids, _, err := listIDs(location)
	sequence := 0
	for _, id := range slices.AppendSeq(ids, maps.Keys(location.seenIDs)) {
		if isBackupID(id) {
			sequence = max(sequence, getSequence(id))
		}
	}
	return fmt.Sprintf("%08d-%08x", sequence+1, suffix), err
}

// List returns the finished backups, oldest first. With an error it still returns those that it could read.
func List(location Location) ([]*Summary, error) {
	summaries, _, err := listSummaries(newConfirmations(newIndexedLocation(location), true))
	return summaries, err
}

func listSummaries(records confirmations) (finished, unconfirmed []*Summary, _ error) {
	ids, sizes, err := listIDs(records.location)
	errs := []error{err}
	for _, id := range ids {
		summary, err := readSummary(records.location, id, sizes[id])
		if err != nil {
			if !isSummaryDeleted(records.location, id, err) {
				errs = append(errs, err)
			}
			continue
		}
		isConfirmed, err := records.isConfirmed(summary)
		if errs = append(errs, err); isConfirmed {
			finished = append(finished, summary)
		} else {
			unconfirmed = append(unconfirmed, summary)
		}
	}
	return finished, unconfirmed, errors.Join(errs...)
}

// isSummaryDeleted reports whether an expiry or a cancelled Create has deleted the summary whose read returned readErr.
func isSummaryDeleted(location Location, id string, readErr error) bool {
	ids, _, err := listIDs(location)
	if err != nil || !slices.Contains(ids, id) {
		return err == nil
	}
	// A location without a catalog may list a deleted summary.
	// Unlike a loss, an expiry also deletes the parts, and keeps a later backup.
	if !errors.Is(readErr, objstore.ErrNotFound) || id == ids[len(ids)-1] {
		return false
	}
	sizes, err := findFiles(location, getPartDirectory(id), []string{"0"})
	return err == nil && len(sizes) == 0
}

// readListedFile reads a file whose size comes from a listing.
func readListedFile(location Location, name string, size int64, verify func([]byte) error, content any) error {
	return readBoundedFile(location, name, size, maxObjectSize, verify, content)
}

func readBoundedFile(location Location, name string, size, maxSize int64, verify func([]byte) error, content any) error {
	if size < 1 || size > maxSize {
		return describeFileError(name, fmt.Errorf("%w: its size is %d, expected 1 to %d", codec.ErrCorrupt, size, maxSize))
	}
	data, err := location.ReadFile(name, size, verify)
	if err == nil {
		err = decodeFile(data, content)
	}
	return describeFileError(name, err)
}

func readSummary(location Location, id string, size int64) (*Summary, error) {
	name, summary := summaryDirectory+"/"+id, new(Summary)
	err := readListedFile(location, name, size, verifyFile, summary)
	if err == nil && summary.ID != id {
		err = fmt.Errorf("%w: file %s describes backup %q", ErrDamaged, name, summary.ID)
	}
	return summary, err
}

// contents is all of a backup but the content of its objects.
type contents struct {
	*Summary
	ranges  []Range
	objects []*object
}

// selectBackup reads the summary that selector names: a backup ID, a cluster ID for that cluster's newest backup, or
// nothing if the location serves one cluster. It never substitutes an older backup for one that is damaged or unconfirmed.
func selectBackup(location *indexedLocation, selector string) (*Summary, error) {
	summary, err := selectListedBackup(location, selector)
	if err != nil || summary.ID == selector {
		return summary, err
	}
	if err := location.discoverBackups(summary.ClusterID); err != nil {
		return nil, fmt.Errorf("list the backups: %w", err)
	}
	if summary, err = selectListedBackup(location, selector); err != nil {
		return nil, err
	}
	if id := location.findLostBackup(summary); id != "" {
		return nil, newLostSummaryError(id)
	}
	return summary, nil
}

func newLostSummaryError(id string) error {
	return fmt.Errorf("%w: file %s/%s is missing; select another backup with --backup", ErrDamaged, summaryDirectory, id)
}

func selectListedBackup(location Location, selector string) (*Summary, error) {
	ids, sizes, err := listIDs(location)
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("the location has %w; check its URL, or run an interrupted `tierkv backup create` again", ErrNoBackup)
	}
	if slices.Contains(ids, selector) {
		ids = []string{selector}
	}
	var newest []*Summary
	var choices, deletedIDs []string
	records := newConfirmations(location, true)
	for _, id := range slices.Backward(ids) {
		summary, err := readSummary(location, id, sizes[id])
		if err != nil && len(newest) > 0 && isSummaryDeleted(location, id, err) {
			deletedIDs = append(deletedIDs, id)
			continue
		} else if err != nil {
			return nil, fmt.Errorf("%w; select another backup with --backup", err)
		}
		if slices.ContainsFunc(newest, func(other *Summary) bool { return other.ClusterID == summary.ClusterID }) {
			continue
		}
		isSelected := id == selector || summary.ClusterID.String() == selector
		if isConfirmed, err := records.isConfirmed(summary); err != nil {
			return nil, err
		} else if !isConfirmed && (isSelected || selector == "") {
			return nil, fmt.Errorf("%w: %s was cancelled, or file %s/%s is lost; create that file if `tierkv backup create` "+
				"succeeded, or select another backup with --backup", ErrNoBackup, id, getConfirmationDirectory(summary.ClusterID), id)
		}
		// An expiry never deletes a cluster's newest backup.
		for _, deletedID := range deletedIDs {
			if isLost, err := records.hasFile(getConfirmationDirectory(summary.ClusterID), deletedID); err != nil {
				return nil, err
			} else if isLost && isSelected {
				return nil, newLostSummaryError(deletedID)
			}
		}
		if isSelected {
			return summary, nil
		}
		newest = append(newest, summary)
		choices = append(choices, fmt.Sprintf("%s (newest: %s of %s)", summary.ClusterID, id, summary.StartedAt.Format(time.RFC3339)))
	}
	switch {
	case selector != "":
		return nil, fmt.Errorf("the location has %w with ID %q; its newest is %s", ErrNoBackup, selector, ids[len(ids)-1])
	case len(newest) > 1:
		return nil, fmt.Errorf("%w: %s; give --backup the ID of a cluster or a backup", ErrAmbiguous, strings.Join(choices, ", "))
	}
	return newest[0], nil
}

// readContents reads the backup that selectBackup selects.
func readContents(location Location, selector string) (*contents, error) {
	summary, err := selectBackup(newIndexedLocation(location), selector)
	if err != nil {
		return nil, err
	}
	return readParts(location, summary)
}

func readParts(location Location, summary *Summary) (*contents, error) {
	c := &contents{Summary: summary}
	for index, part := range c.Parts {
		var ranges []Range
		if err := readBoundedFile(location, getPartName(c.ID, index), part.Size, maxReadablePartSize, part.verifyContent, &ranges); err != nil {
			return nil, err
		}
		c.ranges = append(c.ranges, ranges...)
	}
	if err := validateRanges(c.ranges); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	c.objects = listReferencedObjects(c.ranges)
	return c, nil
}

func (p partInfo) verifyContent(data []byte) error {
	err := verifyFile(data)
	if err == nil && getStoredChecksum(data) != p.Checksum {
		err = fmt.Errorf("%w: the file has checksum %08x, but the summary names %08x", codec.ErrCorrupt, getStoredChecksum(data), p.Checksum)
	}
	return err
}

// writeContents completes a backup whose objects are stored. It fills in summary.Parts.
func writeContents(location Location, summary *Summary, ranges []Range) error {
	for first, end, referenceCount, size := 0, 1, 0, 0; end <= len(ranges); end++ {
		referenceCount, size = referenceCount+ranges[end-1].Manifest.CountReferences()+1, size+len(codec.Marshal(ranges[end-1]))
		if referenceCount < maxPartReferenceCount && size < maxPartSize && end < len(ranges) {
			continue
		}
		name, data := getPartName(summary.ID, len(summary.Parts)), encodeFile(summary.getFormatVersion(), ranges[first:end])
		if err := location.WriteFile(name, data); err != nil {
			return describeFileError(name, err)
		}
		summary.Parts = append(summary.Parts, partInfo{Size: int64(len(data)), Checksum: getStoredChecksum(data)})
		first, referenceCount, size = end, 0, 0
	}
	name, data := summaryDirectory+"/"+summary.ID, encodeFile(summary.getFormatVersion(), summary)
	if len(data) > maxObjectSize {
		return fmt.Errorf("the summary has %d bytes, expected at most %d", len(data), maxObjectSize)
	}
	return describeFileError(name, location.WriteFile(name, data))
}

// checkObjectSizes finds, without reading them, whether an object is missing or truncated.
func (c *contents) checkObjectSizes(location Location) error {
	return c.checkUnknownObjectSizes(location, map[string]int64{})
}

// getObjectSizes returns the sizes of those objects that the location has, by name.
func (s *Summary) getObjectSizes(location Location, objects []*object) (map[string]int64, error) {
	names := make([]string, len(objects))
	for index, o := range objects {
		names[index] = o.copyID.String()
	}
	sizes, err := findFiles(location, getObjectDirectory(s.ClusterID), names)
	if err != nil {
		return nil, fmt.Errorf("check the objects of the backup: %w", err)
	}
	return sizes, nil
}

// suggestIntactBackup returns advice that names the newest other complete backup of the cluster that has all its objects.
func suggestIntactBackup(location Location, damaged *Summary) string {
	// A summary that cannot be read is no candidate.
	summaries, _ := List(location)
	sizes := map[string]int64{}
	for _, summary := range slices.Backward(summaries) {
		if summary.ClusterID != damaged.ClusterID || summary.ID == damaged.ID || summary.CheckComplete() != nil {
			continue
		}
		if c, err := readParts(location, summary); err == nil && c.checkUnknownObjectSizes(location, sizes) == nil {
			return "the newest complete backup with all its objects needs --backup " + summary.ID
		}
	}
	return "no other complete backup of the cluster was found with all its objects"
}

// checkUnknownObjectSizes is checkObjectSizes with a cache, sizes, which the backups of one cluster can share.
func (c *contents) checkUnknownObjectSizes(location Location, sizes map[string]int64) error {
	unknown := slices.DeleteFunc(slices.Clone(c.objects), func(o *object) bool { return sizes[o.id.String()] > 0 })
	found, err := c.getObjectSizes(location, unknown)
	if err != nil {
		return err
	}
	maps.Copy(sizes, found)
	missing := slices.DeleteFunc(slices.Clone(c.objects), func(o *object) bool { return sizes[o.id.String()] == o.size })
	if len(missing) > 0 {
		return fmt.Errorf("%w: %d of its %d objects are missing or have the wrong size; the first is file %s, which should have %d bytes",
			ErrDamaged, len(missing), len(c.objects), getObjectName(c.ClusterID, missing[0]), missing[0].size)
	}
	return nil
}

func (s *Summary) readVerifiedObject(location Location, o *object) ([]byte, error) {
	name := getObjectName(s.ClusterID, o)
	data, err := location.ReadFile(name, o.size, o.verifyContent)
	return data, describeFileError(name, err)
}
