package s3sim

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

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
	c.entries.Store(name, etagEntry{info, etag})
}

// getETag hashes file again if it was replaced or edited.
func (c *etagCache) getETag(name string, file *os.File, info fs.FileInfo) (string, error) {
	if value, isFound := c.entries.Load(name); isFound {
		entry := value.(etagEntry)
		if os.SameFile(entry.info, info) && entry.info.ModTime().Equal(info.ModTime()) && entry.info.Size() == info.Size() {
			return entry.etag, nil
		}
	}
	etag, err := computeETag(file, info.Size())
	if err == nil {
		c.storeETag(name, info, etag)
	}
	return etag, err
}
