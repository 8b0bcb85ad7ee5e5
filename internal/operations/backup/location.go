package backup

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// transferTimeout bounds the reading or writing of one file in a bucket, with its retries.
	transferTimeout = 10 * time.Minute
	// headConcurrency requests of 25 ms stay below the 5,500 a second that Amazon S3 allows for one prefix.
	headConcurrency = 128
)

// Location holds backups as files with slash-separated names. Its methods are thread-safe.
type Location interface {
	// ListFiles returns the size of each file in a directory that has no subdirectories, by base name. A missing directory is empty.
	// The result may omit files, and include deleted ones.
	ListFiles(directory string) (map[string]int64, error)
	// GetFileSizes returns the size of each of names that exists in directory. It sends one HEAD request for each.
	GetFileSizes(directory string, names []string) (map[string]int64, error)
	// ReadFile returns a file that has passed verify. size is the expected size. objstore.IsDamage tells a missing or corrupt file from an outage.
	ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error)
	// WriteFile durably creates or replaces a file.
	WriteFile(name string, data []byte) error
	// CreateFile durably creates a file, or fails with objstore.ErrConflict if it exists. It may leave a truncated file.
	CreateFile(name string, data []byte) error
	// DeleteFiles durably removes those of a directory's files that exist.
	DeleteFiles(directory string, names []string) error
	// CountFailedDeletions counts the requests of DeleteFiles that have failed. Each may still take effect, after its retry.
	CountFailedDeletions() int64
	// GetAnnouncedExpiration returns an *objstore.ExpirationError if a lifecycle rule will delete a file that WriteFile
	// or GetFileSizes has handled.
	GetAnnouncedExpiration() error
}

// findFiles is GetFileSizes for files that probably exist. It repeats each miss, as objstore.ConfirmAbsence does.
func findFiles(location Location, directory string, names []string) (map[string]int64, error) {
	sizes, missing := make(map[string]int64, len(names)), slices.Clone(names)
	for range objstore.AbsenceConfirmationCount {
		found, err := location.GetFileSizes(directory, missing)
		if err != nil {
			return nil, err
		}
		maps.Copy(sizes, found)
		missing = slices.DeleteFunc(missing, func(name string) bool {
			_, isFound := found[name]
			return isFound
		})
	}
	return sizes, nil
}

type bucketLocation struct {
	scheduler sched.Scheduler
	client    *objstore.Client
	prefix    string
	// deletionClient sends its requests through deletions.
	deletionClient *objstore.Client
	deletions      *deletionCounter
	// isSharded rules out copies on the nodes: one file does not prove that two lists of endpoints are the same.
	isSharded bool
}

type deletionCounter struct {
	objstore.Store
	failureCount atomic.Int64
}

func (c *deletionCounter) Delete(names []string, deadline time.Time) error {
	err := c.Store.Delete(names, deadline)
	if err != nil {
		c.failureCount.Add(1)
	}
	return err
}

// NewBucketLocation returns the Location under a directory of a bucket, which may be empty.
func NewBucketLocation(scheduler sched.Scheduler, store objstore.Store, directory string) Location {
	return newBucketLocation(scheduler, store, directory, nil)
}

func newBucketLocation(
	scheduler sched.Scheduler, store objstore.Store, directory string, pace objstore.PaceFunc,
) *bucketLocation {
	prefix := strings.TrimPrefix(strings.Trim(directory, "/")+"/", "/")
	store = objstore.SetProbePrefix(store, prefix)
	options := objstore.ClientOptions{Pacing: map[objstore.Priority]objstore.PaceFunc{locationPriority: pace}}
	deletionOptions := options
	// A location has no owner and no pin. The lists of marker.go protect its files instead.
	deletionOptions.AuthorizeDelete = func([]string, time.Time) error { return nil }
	deletions := &deletionCounter{Store: store}
	_, isSharded := store.(*objstore.Sharded)
	return &bucketLocation{
		scheduler: scheduler, client: objstore.NewClient(store, scheduler, nil, options), prefix: prefix,
		deletionClient: objstore.NewClient(deletions, scheduler, nil, deletionOptions), deletions: deletions, isSharded: isSharded,
	}
}

// The client has no other users, so its requests take the priority that allows the most in flight.
const locationPriority = objstore.PriorityRead

// getPrefix also takes "" for the location's root.
func (l *bucketLocation) getPrefix(directory string) string {
	return l.prefix + strings.TrimPrefix(directory+"/", "/")
}

func (l *bucketLocation) GetFileSizes(directory string, names []string) (map[string]int64, error) {
	var mutex sync.Mutex
	sizes := make(map[string]int64, len(names))
	return sizes, runUntilError(l.scheduler, len(names), headConcurrency, func(index int) error {
		name := l.getPrefix(directory) + names[index]
		attributes, err := l.client.ProbeObject(locationPriority, name, l.scheduler.Now().Add(requestTimeout))
		if errors.Is(err, objstore.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		sizes[names[index]] = attributes.Size
		return nil
	})
}

func (l *bucketLocation) ListFiles(directory string) (map[string]int64, error) {
	prefix := l.getPrefix(directory)
	return collectSizes(prefix, func(token string) (page objectPage, err error) {
		page.Objects, page.NextToken, err = l.client.List(locationPriority, prefix, token, l.scheduler.Now().Add(requestTimeout))
		return page, err
	})
}

func (l *bucketLocation) ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error) {
	request := objstore.ReadRequest{Priority: locationPriority, Name: l.prefix + name, Length: size}
	return l.client.Read(request, verify, l.scheduler.Now().Add(transferTimeout))
}

func (l *bucketLocation) WriteFile(name string, data []byte) error {
	return l.client.PutVerified(locationPriority, l.prefix+name, data, l.scheduler.Now().Add(transferTimeout))
}

func (l *bucketLocation) CreateFile(name string, data []byte) error {
	return l.client.PutIfVersion(locationPriority, l.prefix+name, data, objstore.VersionAbsent, l.scheduler.Now().Add(transferTimeout))
}

func (l *bucketLocation) DeleteFiles(directory string, names []string) (lastErr error) {
	for chunk := range slices.Chunk(slices.Clone(names), objstore.MaxDeleteCount) {
		for i := range chunk {
			chunk[i] = l.getPrefix(directory) + chunk[i]
		}
		if err := l.deletionClient.Delete(locationPriority, chunk, l.scheduler.Now().Add(requestTimeout)); objstore.IsPartialDelete(err) {
			lastErr = err
		} else if err != nil {
			return err
		}
	}
	return lastErr
}

func (l *bucketLocation) CountFailedDeletions() int64 { return l.deletions.failureCount.Load() }

func (l *bucketLocation) GetAnnouncedExpiration() error { return l.client.GetAnnouncedExpiration() }

// collectSizes returns the size of each object of a listing, by its name without prefix.
func collectSizes(prefix string, listPage func(token string) (objectPage, error)) (map[string]int64, error) {
	sizes := map[string]int64{}
	for token := ""; ; {
		page, err := listPage(token)
		for _, object := range page.Objects {
			sizes[strings.TrimPrefix(object.Name, prefix)] = object.Size
		}
		if token = page.NextToken; err != nil || token == "" {
			return sizes, err
		}
	}
}
