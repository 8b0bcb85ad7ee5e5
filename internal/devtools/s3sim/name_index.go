package s3sim

import (
	"io/fs"
	"net/url"
	"os"
	"strings"
	"sync"

	"github.com/google/btree"
)

const nameIndexDegree = 32

// nameIndex holds the names of a bucket's objects in order, so that a listing costs what it returns. The directory
// stays the only truth: each listing first applies the changes that any process has made to it. It is thread-safe.
type nameIndex struct {
	directory string

	mutex sync.Mutex
	names *btree.BTreeG[string]
	// watcher is nil unless it has reported all changes since names was read from watchedDirectory.
	watcher          *directoryWatcher
	watchedDirectory fs.FileInfo
	// scanCount counts the reads of the whole directory.
	scanCount int
}

// listNames returns, in order, the first limit names that have the prefix and sort after startAfter.
func (x *nameIndex) listNames(prefix, startAfter string, limit int) (names []string, _ error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if err := x.applyChanges(); err != nil {
		return nil, err
	}
	x.names.AscendGreaterOrEqual(max(prefix, startAfter+"\x00"), func(name string) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		names = append(names, name)
		return len(names) < limit
	})
	return names, nil
}

func (x *nameIndex) applyChanges() error {
	info, err := os.Stat(x.directory)
	if err != nil {
		return err
	}
	if x.watcher != nil && os.SameFile(info, x.watchedDirectory) {
		if isComplete := x.watcher.visitChanges(x.setFilePresent); isComplete {
			return nil
		}
	}
	x.closeWatcher()
	// The watch precedes the read, so that no change falls between them.
	x.watcher = newDirectoryWatcher(x.directory)
	x.watchedDirectory = info
	entries, err := os.ReadDir(x.directory)
	if err != nil {
		x.closeWatcher()
		return err
	}
	x.scanCount++
	x.names = btree.NewOrderedG[string](nameIndexDegree)
	for _, entry := range entries {
		x.setFilePresent(entry.Name(), true)
	}
	return nil
}

func (x *nameIndex) setFilePresent(fileName string, isPresent bool) {
	name, err := url.PathUnescape(fileName)
	switch {
	case err != nil || escapeName(name) != fileName:
		// No request can reach this file.
	case isPresent:
		x.names.ReplaceOrInsert(name)
	default:
		x.names.Delete(name)
	}
}

func (x *nameIndex) closeWatcher() {
	if x.watcher != nil {
		x.watcher.close()
		x.watcher = nil
	}
}
