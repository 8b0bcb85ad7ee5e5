package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	catalogDirectory = "catalog"
	// maxCommitAttemptCount ends a commit on a server that loses or damages every revision.
	maxCommitAttemptCount = 100
)

// catalogRevision is the content of one file in catalogDirectory. It does not depend on earlier revisions.
type catalogRevision struct {
	// FileSizes has each summary, marker, confirmation and deletion list, by its name in the location.
	FileSizes map[string]int64 `cbor:"1,keyasint,omitempty"`
	// ImportedClusters names the clusters whose files from before the catalog are in FileSizes.
	ImportedClusters []keyspace.ClusterID `cbor:"2,keyasint,omitempty"`
}

func (r catalogRevision) isEqual(other catalogRevision) bool {
	return maps.Equal(r.FileSizes, other.FileSizes) && slices.Equal(r.ImportedClusters, other.ImportedClusters)
}

// catalog is a sequence of revisions with the numbers 1, 2 and so on. Their files are never replaced or deleted, so
// HEAD requests find the newest, and creating the next is a compare-and-swap. It is not thread-safe.
type catalog struct {
	location Location
	// catalogRevision is the newest intact one up to lastNumber, which is zero if the location has no catalog.
	catalogRevision
	lastNumber int
}

func formatRevisionNumber(number int) string { return fmt.Sprintf("%010d", number) }

func getRevisionName(number int) string { return catalogDirectory + "/" + formatRevisionNumber(number) }

func (c *catalog) getRevisionSize(number int, confirmsAbsence bool) (size int64, isStored bool, _ error) {
	name, getSizes := formatRevisionNumber(number), Location.GetFileSizes
	if confirmsAbsence {
		getSizes = findFiles
	}
	sizes, err := getSizes(c.location, catalogDirectory, []string{name})
	size, isStored = sizes[name]
	return size, isStored, describeFileError(getRevisionName(number), err)
}

// findListedNumber suggests where the search begins, so that it passes any revisions that someone has deleted.
func (c *catalog) findListedNumber() (int, error) {
	sizes, err := c.location.ListFiles(catalogDirectory)
	if err != nil {
		return 0, fmt.Errorf("list the backups: %w", err)
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if number, err := strconv.ParseUint(name, 10, 31); err == nil {
			if _, isStored, err := c.getRevisionSize(int(number), true); isStored || err != nil {
				return int(number), err
			}
		}
	}
	return 0, nil
}

// findLastNumber is an exponential search. Only its last miss decides the result.
func (c *catalog) findLastNumber() (number int, err error) {
	if number = c.lastNumber; number == 0 {
		number, err = c.findListedNumber()
	}
	for step := 1; step > 0 && err == nil; {
		var isStored bool
		if _, isStored, err = c.getRevisionSize(number+step, step == 1); isStored {
			number, step = number+step, 2*step
		} else {
			step /= 2
		}
	}
	return number, err
}

// readNewestRevision skips damaged revisions, which an interrupted write can leave.
func (c *catalog) readNewestRevision() error {
	lastNumber, err := c.findLastNumber()
	if err != nil {
		return err
	}
	for number := lastNumber; number > c.lastNumber; number-- {
		var revision catalogRevision
		size, _, err := c.getRevisionSize(number, true)
		if err == nil {
			err = readListedFile(c.location, getRevisionName(number), size, verifyFile, &revision)
		}
		if err == nil {
			c.catalogRevision = revision
			break
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	c.lastNumber = lastNumber
	return nil
}

// commitChange returns once it has read a newest revision on which change, which must be idempotent, has no effect.
func (c *catalog) commitChange(change func(*catalogRevision)) error {
	for range maxCommitAttemptCount {
		if err := c.readNewestRevision(); err != nil {
			return err
		}
		next := catalogRevision{FileSizes: map[string]int64{}, ImportedClusters: slices.Clone(c.ImportedClusters)}
		maps.Copy(next.FileSizes, c.FileSizes)
		if change(&next); next.isEqual(c.catalogRevision) {
			return nil
		}
		name := getRevisionName(c.lastNumber + 1)
		err := c.location.CreateFile(name, encodeFile(firstCatalogVersion, next))
		if err != nil && !errors.Is(err, objstore.ErrConflict) {
			return describeFileError(name, err)
		}
	}
	return fmt.Errorf("the location stored no intact file in %s/ in %d attempts", catalogDirectory, maxCommitAttemptCount)
}
