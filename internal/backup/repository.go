package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/objstore"
)

const (
	summaryDirectory = "backups"
	// maxPartReferenceCount ends a part at about 8 MiB.
	maxPartReferenceCount = 1 << 16
)

var (
	// ErrNoBackup is wrapped by the error for a location without a complete backup, or without the requested one.
	ErrNoBackup = errors.New("no complete backup")
	// ErrDamaged is wrapped by the error for a file of a backup that is missing, truncated or corrupt.
	ErrDamaged = errors.New("the backup is damaged")

	// IDs have a fixed width, so they sort by sequence number.
	idPattern = regexp.MustCompile(`^([0-9]{8})-[0-9a-f]{8}$`)
)

func getPartName(id string, index int) string { return fmt.Sprintf("ranges/%s/%d", id, index) }

func getObjectDirectory(clusterID keyspace.ClusterID) string { return "objects/" + clusterID.String() }

func getObjectName(clusterID keyspace.ClusterID, o *object) string {
	return getObjectDirectory(clusterID) + "/" + o.id.String()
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

// listIDs returns the complete backups, oldest first, and the sizes of their summaries.
func listIDs(location Location) (ids []string, sizes map[string]int64, err error) {
	if sizes, err = location.ListFiles(summaryDirectory); err != nil {
		return nil, nil, fmt.Errorf("list the backups: %w", err)
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return !idPattern.MatchString(name) })
	return slices.Sorted(maps.Keys(sizes)), sizes, nil
}

// chooseID returns an ID that sorts after those of all complete backups, whatever the clock says.
func chooseID(location Location, suffix uint32) (string, error) {
	ids, _, err := listIDs(location)
	sequence := 0
	if len(ids) > 0 {
		sequence, _ = strconv.Atoi(idPattern.FindStringSubmatch(ids[len(ids)-1])[1])
	}
	return fmt.Sprintf("%08d-%08x", sequence+1, suffix), err
}

// List returns the complete backups, oldest first. With an error it still returns those that it could read.
func List(location Location) (summaries []*Summary, _ error) {
	ids, sizes, err := listIDs(location)
	errs := []error{err}
	for _, id := range ids {
		summary, err := readSummary(location, id, sizes[id])
		if errs = append(errs, err); err == nil {
			summaries = append(summaries, summary)
		}
	}
	return summaries, errors.Join(errs...)
}

func readCatalogFile(location Location, name string, size int64, verify func([]byte) error, content any) error {
	if size < 1 || size > maxObjectSize {
		return describeFileError(name, fmt.Errorf("%w: its size is %d, expected 1 to %d", codec.ErrCorrupt, size, maxObjectSize))
	}
	data, err := location.ReadFile(name, size, verify)
	if err == nil {
		err = decodeFile(data, content)
	}
	return describeFileError(name, err)
}

func readSummary(location Location, id string, size int64) (*Summary, error) {
	name, summary := summaryDirectory+"/"+id, new(Summary)
	err := readCatalogFile(location, name, size, verifyFile, summary)
	if err == nil && summary.ID != id {
		err = fmt.Errorf("%w: file %s describes backup %q", ErrDamaged, name, summary.ID)
	}
	return summary, err
}

// catalog is all of a backup but the content of its objects.
type catalog struct {
	*Summary
	ranges  []Range
	objects []*object
}

// readCatalog reads the newest backup if id is empty. It never substitutes an older one for one that is damaged.
func readCatalog(location Location, id string) (*catalog, error) {
	ids, sizes, err := listIDs(location)
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("the location has %w; check its URL, or run an interrupted `tierkv backup create` again", ErrNoBackup)
	}
	id = cmp.Or(id, ids[len(ids)-1])
	if !slices.Contains(ids, id) {
		return nil, fmt.Errorf("the location has %w with ID %q; its newest is %s", ErrNoBackup, id, ids[len(ids)-1])
	}
	c := new(catalog)
	if c.Summary, err = readSummary(location, id, sizes[id]); err != nil {
		return nil, err
	}
	for index, part := range c.Parts {
		var ranges []Range
		if err := readCatalogFile(location, getPartName(id, index), part.Size, part.verifyContent, &ranges); err != nil {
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

// writeCatalog completes a backup whose objects are stored. It fills in summary.Parts.
func writeCatalog(location Location, summary *Summary, ranges []Range) error {
	for first, end, referenceCount := 0, 1, 0; end <= len(ranges); end++ {
		if referenceCount += ranges[end-1].Manifest.CountReferences() + 1; referenceCount < maxPartReferenceCount && end < len(ranges) {
			continue
		}
		name, data := getPartName(summary.ID, len(summary.Parts)), encodeFile(ranges[first:end])
		if err := location.WriteFile(name, data); err != nil {
			return describeFileError(name, err)
		}
		summary.Parts = append(summary.Parts, partInfo{Size: int64(len(data)), Checksum: getStoredChecksum(data)})
		first, referenceCount = end, 0
	}
	name := summaryDirectory + "/" + summary.ID
	return describeFileError(name, location.WriteFile(name, encodeFile(summary)))
}

// checkObjectSizes finds, with one listing, whether an object is missing or truncated.
func (c *catalog) checkObjectSizes(location Location) error {
	sizes, err := location.ListFiles(getObjectDirectory(c.ClusterID))
	if err != nil {
		return fmt.Errorf("list the objects of the backup: %w", err)
	}
	missing := slices.DeleteFunc(slices.Clone(c.objects), func(o *object) bool { return sizes[o.id.String()] == o.size })
	if len(missing) > 0 {
		return fmt.Errorf("%w: %d of its %d objects are missing or have the wrong size; the first is file %s, which should have %d bytes",
			ErrDamaged, len(missing), len(c.objects), getObjectName(c.ClusterID, missing[0]), missing[0].size)
	}
	return nil
}

func (c *catalog) readVerifiedObject(location Location, o *object) ([]byte, error) {
	name := getObjectName(c.ClusterID, o)
	data, err := location.ReadFile(name, o.size, o.verifyContent)
	return data, describeFileError(name, err)
}
