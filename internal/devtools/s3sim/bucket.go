package s3sim

import (
	"errors"
	"hash/crc32"
	"hash/maphash"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// maxFileNameLength is the limit of common file systems.
	maxFileNameLength = 255
	nameLockCount     = 256
	copyBufferSize    = 256 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}
)

// bucket keeps each object as one plain file, with no stored index, so that removing or editing a file damages exactly that object.
type bucket struct {
	directory        string
	stagingDirectory string
	// nameLocks make a condition check and its rename atomic. They are never held during a transfer or a sync.
	nameLocks [nameLockCount]sync.Mutex
	lockSeed  maphash.Seed
	etags     etagCache
	index     nameIndex
}

func openBucket(dataDirectory, name string) (*bucket, error) {
	b := &bucket{
		directory:        filepath.Join(dataDirectory, "buckets", name),
		stagingDirectory: filepath.Join(dataDirectory, "staging"),
		lockSeed:         maphash.MakeSeed(),
	}
	b.index.directory = b.directory
	if err := errors.Join(os.RemoveAll(b.stagingDirectory), os.MkdirAll(b.stagingDirectory, 0o750), os.MkdirAll(b.directory, 0o750)); err != nil {
		return nil, err
	}
	return b, errors.Join(vfs.SyncOSDirectory(filepath.Dir(b.directory)), vfs.SyncOSDirectory(dataDirectory))
}

// escapeName maps an object name to one path element that is never "." or "..".
func escapeName(name string) string {
	escaped := url.PathEscape(name)
	if rest, hasDot := strings.CutPrefix(escaped, "."); hasDot {
		return "%2E" + rest
	}
	return escaped
}

func (b *bucket) getPath(name string) string { return filepath.Join(b.directory, escapeName(name)) }

func (b *bucket) getNameLock(name string) *sync.Mutex {
	return &b.nameLocks[maphash.String(b.lockSeed, name)%nameLockCount]
}

// isSameETag ignores quotes, as Amazon S3 does.
func isSameETag(a, b string) bool { return strings.Trim(a, `"`) == strings.Trim(b, `"`) }

// copyWithChecksum copies source to destination and returns the CRC-32C as S3 headers carry it.
func copyWithChecksum(destination io.Writer, source io.Reader) (size int64, checksum string, err error) {
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	digest := crc32.New(castagnoli)
	size, err = io.CopyBuffer(io.MultiWriter(destination, digest), struct{ io.Reader }{source}, buffer[:])
	return size, objstore.FormatChecksum(digest.Sum32()), err
}

// stagedObject is a received body that is not visible yet.
type stagedObject struct {
	file     *os.File
	size     int64
	checksum string
	etag     string
}

func (b *bucket) stageObject(body io.Reader) (*stagedObject, error) {
	file, err := os.CreateTemp(b.stagingDirectory, "put-")
	if err != nil {
		return nil, err
	}
	staged, digest := &stagedObject{file: file}, xxh3.New()
	destination := io.MultiWriter(vfs.NewAppender(vfs.WrapFile(file)), digest)
	if staged.size, staged.checksum, err = copyWithChecksum(destination, body); err != nil {
		staged.discardFile()
		return nil, err
	}
	staged.etag = formatETag(digest)
	return staged, nil
}

func (s *stagedObject) truncateFile(size int64) (err error) {
	if err := s.file.Truncate(size); err != nil {
		return err
	}
	s.etag, err = computeETag(s.file, size)
	return err
}

// discardFile closes the file and removes it unless it was published.
func (s *stagedObject) discardFile() {
	_ = s.file.Close()
	_ = os.Remove(s.file.Name())
}

// putCondition holds the If-Match and If-None-Match headers of a put.
type putCondition struct {
	expectedETag string
	mustBeAbsent bool
}

// publishObject makes staged the object's content, atomically and durably, and returns its ETag.
func (b *bucket) publishObject(name string, staged *stagedObject, condition putCondition) (string, error) {
	if err := staged.file.Sync(); err != nil {
		return "", err
	}
	info, err := staged.file.Stat()
	if err != nil {
		return "", err
	}
	if err := b.renameIfMatching(name, staged.file.Name(), condition); err != nil {
		return "", err
	}
	b.etags.storeETag(name, info, staged.etag)
	return staged.etag, vfs.SyncOSDirectory(b.directory)
}

func (b *bucket) renameIfMatching(name, stagedPath string, condition putCondition) error {
	lock := b.getNameLock(name)
	lock.Lock()
	defer lock.Unlock()
	currentETag, err := b.readETag(name)
	switch {
	case err != nil && (condition.expectedETag != "" || !errors.Is(err, fs.ErrNotExist)):
		return err
	case err == nil && (condition.mustBeAbsent || condition.expectedETag != "" && !isSameETag(condition.expectedETag, currentETag)):
		return errPreconditionFailed
	}
	return os.Rename(stagedPath, b.getPath(name))
}

func (b *bucket) readETag(name string) (string, error) {
	file, err := os.Open(b.getPath(name))
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	return b.etags.getETag(name, file, info)
}

// deleteObjects durably removes the named objects that exist.
func (b *bucket) deleteObjects(names []string) error {
	for _, name := range names {
		largeFile, err := b.unlinkObject(name)
		if largeFile != nil {
			go truncateInSteps(largeFile)
		}
		b.etags.entries.Delete(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return vfs.SyncOSDirectory(b.directory)
}

type listedObject struct {
	name string
	info fs.FileInfo
}

// listObjects returns, in name order, the first limit objects that have the prefix and sort after startAfter.
func (b *bucket) listObjects(prefix, startAfter string, limit int) (objects []listedObject, _ error) {
	for len(objects) < limit {
		names, err := b.index.listNames(prefix, startAfter, limit-len(objects))
		if err != nil || len(names) == 0 {
			return objects, err
		}
		for _, name := range names {
			info, err := os.Stat(b.getPath(name))
			if err == nil {
				objects = append(objects, listedObject{name, info})
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
		startAfter = names[len(names)-1]
	}
	return objects, nil
}
