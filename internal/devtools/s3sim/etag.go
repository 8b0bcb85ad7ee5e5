package s3sim

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// etagCache saves a ranged GET from hashing its whole file. It is thread-safe.
type etagCache struct {
	// entries maps an object's name to its etagEntry.
	entries sync.Map
}

type etagEntry struct {
	info fs.FileInfo
	etag string
	// checksum is empty until a request needs it.
	checksum string
}

// minChecksumAge exceeds the resolution of file times, within which an edit can go unnoticed.
const minChecksumAge = 50 * time.Millisecond

// getChecksum must follow getETag for the same file. It saves repeated HEADs from reading the whole file.
func (c *etagCache) getChecksum(name string, file *os.File, info fs.FileInfo) (string, error) {
	entry, isFound := c.findEntry(name, info)
	if entry.checksum != "" {
		return entry.checksum, nil
	}
	isSettled := time.Since(info.ModTime()) > minChecksumAge
	_, checksum, err := copyWithChecksum(io.Discard, file)
	if err == nil && isFound && isSettled {
		entry.checksum = checksum
		c.entries.Store(name, entry)
	}
	return checksum, err
}

// findEntry ignores the entry of a file that was replaced or edited.
func (c *etagCache) findEntry(name string, info fs.FileInfo) (_ etagEntry, isFound bool) {
	if value, isFound := c.entries.Load(name); isFound {
		entry := value.(etagEntry)
		if os.SameFile(entry.info, info) && entry.info.ModTime().Equal(info.ModTime()) && entry.info.Size() == info.Size() {
			return entry, true
		}
	}
	return etagEntry{}, false
}

// formatETag depends only on the content, as on real servers. It does not look like an MD5 digest, so that clients
// do not compare it with one.
func formatETag(digest *xxh3.Hasher) string { return fmt.Sprintf(`"%016x"`, digest.Sum64()) }

func computeETag(file *os.File, size int64) (string, error) {
	digest := xxh3.New()
	_, err := io.Copy(digest, io.NewSectionReader(file, 0, size))
	return formatETag(digest), err
}

func (c *etagCache) storeETag(name string, info fs.FileInfo, etag string) {
	c.entries.Store(name, etagEntry{info: info, etag: etag})
}

// getETag hashes file again if it was replaced or edited.
func (c *etagCache) getETag(name string, file *os.File, info fs.FileInfo) (string, error) {
	if entry, isFound := c.findEntry(name, info); isFound {
		return entry.etag, nil
	}
	etag, err := computeETag(file, info.Size())
	if err == nil {
		c.storeETag(name, info, etag)
	}
	return etag, err
}
