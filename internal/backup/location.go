package backup

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// transferTimeout bounds the reading or writing of one file in a bucket, with its retries.
const transferTimeout = 10 * time.Minute

// Location holds backups as files with slash-separated names. Its methods are thread-safe.
type Location interface {
	// ListFiles returns the size of each file in a directory that has no subdirectories, by base name. A missing directory is empty.
	ListFiles(directory string) (map[string]int64, error)
	// ReadFile returns a file that has passed verify. size is the expected size. objstore.IsDamage tells a missing or corrupt file from an outage.
	ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error)
	// WriteFile durably creates or replaces a file.
	WriteFile(name string, data []byte) error
	// DeleteFiles durably removes those of a directory's files that exist.
	DeleteFiles(directory string, names []string) error
	// CountFailedDeletions counts the requests of DeleteFiles that have failed. Each may still take effect, after its retry.
	CountFailedDeletions() int64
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
	options := objstore.ClientOptions{Pacing: map[objstore.Priority]objstore.PaceFunc{locationPriority: pace}}
	deletions := &deletionCounter{Store: store}
	_, isSharded := store.(*objstore.Sharded)
	return &bucketLocation{
		scheduler: scheduler, client: objstore.NewClient(store, scheduler, nil, options), prefix: prefix,
		deletionClient: objstore.NewClient(deletions, scheduler, nil, options), deletions: deletions, isSharded: isSharded,
	}
}

// The client has no other users, so its requests take the priority that allows the most in flight.
const locationPriority = objstore.PriorityRead

// ListFiles lists twice, since a listing has no checksum. A third listing decides the entries in which the two differ.
func (l *bucketLocation) ListFiles(directory string) (map[string]int64, error) {
	first, err := l.listFilesOnce(directory)
	if err != nil {
		return nil, err
	}
	second, err := l.listFilesOnce(directory)
	if err != nil || maps.Equal(first, second) {
		return second, err
	}
	sizes, err := l.listFilesOnce(directory)
	for name, size := range first {
		if secondSize, isListed := second[name]; isListed && secondSize == size {
			sizes[name] = size
		}
	}
	return sizes, err
}

func (l *bucketLocation) listFilesOnce(directory string) (map[string]int64, error) {
	prefix := l.prefix + directory + "/"
	return collectSizes(prefix, func(token string) (page objectPage, err error) {
		page.Objects, page.NextToken, err = l.client.List(locationPriority, prefix, token, l.scheduler.Now().Add(requestTimeout))
		return page, err
	})
}

func (l *bucketLocation) ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error) {
	request := objstore.ReadRequest{Priority: locationPriority, Name: l.prefix + name, Length: size, Verify: verify}
	return l.client.Read(request, l.scheduler.Now().Add(transferTimeout))
}

func (l *bucketLocation) WriteFile(name string, data []byte) error {
	return l.client.PutVerified(locationPriority, l.prefix+name, data, l.scheduler.Now().Add(transferTimeout))
}

func (l *bucketLocation) DeleteFiles(directory string, names []string) error {
	for chunk := range slices.Chunk(slices.Clone(names), objstore.MaxDeleteCount) {
		for i := range chunk {
			chunk[i] = l.prefix + directory + "/" + chunk[i]
		}
		if err := l.deletionClient.Delete(locationPriority, chunk, l.scheduler.Now().Add(requestTimeout)); err != nil {
			return err
		}
	}
	return nil
}

func (l *bucketLocation) CountFailedDeletions() int64 { return l.deletions.failureCount.Load() }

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
