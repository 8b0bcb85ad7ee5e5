package engine

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// The content of a table file has three sources: its name, its link and its cached descriptor. Another process can separate them.
// An unexpected inode number only causes a check. Tables count as lost if each source is absent, too short, or fails their checksums.

// fileSource is one of those. Its zero value has no table.
type fileSource struct {
	// name is empty for the descriptor.
	name   string
	status vfs.FileStatus
	// intactSize is the offset from which live tables may be missing.
	intactSize int64
}

func (f *hotFile) isOriginal(status vfs.FileStatus) bool {
	return status != vfs.FileStatus{} && status.InodeNumber == f.inodeNumber.Load()
}

func (f *hotFile) recordInode(handle vfs.File) error {
	status, err := handle.GetStatus()
	if err == nil {
		f.inodeNumber.Store(status.InodeNumber)
	}
	return err
}

// adoptInode makes status describe the original. The reclaim task then punches its holes again.
func (s *Store) adoptInode(file *hotFile, status vfs.FileStatus) {
	if file.isOriginal(status) && status.Size == file.size && !file.isDamaged {
		return
	}
	file.inodeNumber.Store(status.InodeNumber)
	file.size, file.holes = status.Size, nil
	s.setAllocatedBytes(file, roundUpToPage(file.size))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !file.isDirty {
		s.enqueueFile(file)
	}
}

// getStatuses returns the zero status for an absent name or link.
func (s *Store) getStatuses(file *hotFile) (named, linked vfs.FileStatus, _ error) {
	named, nameErr := s.options.FS.GetFileStatus(file.name)
	linked, linkErr := s.options.FS.GetFileStatus(s.getLinkPath(file))
	return named, linked, errors.Join(ignoreAbsence(nameErr), ignoreAbsence(linkErr))
}

// openOriginal uses the link while the name is not restored, so that a read does not report an intact table as corrupt.
func (s *Store) openOriginal(file *hotFile) (vfs.File, error) {
	if named, linked, _ := s.getStatuses(file); !file.isOriginal(named) && file.isOriginal(linked) {
		return s.options.FS.Open(s.getLinkPath(file))
	}
	return s.options.FS.Open(file.name)
}

// selectSource returns the first source that is intact up to requiredSize, or else the most intact. It requires reclaimMutex.
func (s *Store) selectSource(file *hotFile, requiredSize int64) (best fileSource, _ error) {
	compareSource := func(name string, handle vfs.File) error {
		source, err := s.measureSource(file, handle)
		if source.name = name; source.intactSize > best.intactSize {
			best = source
		}
		return err
	}
	for _, name := range []string{file.name, s.getLinkPath(file)} {
		handle, err := s.options.FS.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			err = errors.Join(compareSource(name, handle), handle.Close())
		}
		if err != nil || best.intactSize >= requiredSize {
			return best, err
		}
	}
	var err error
	if cached := s.openFiles.acquireCachedFile(file.id); cached != nil {
		err = compareSource("", cached)
		cached.releaseReference()
	}
	return best, err
}

func (s *Store) listLiveTables(file *hotFile) []locatedTable {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(file.tables)
}

// syncSource makes a file that another process has written durable, before it replaces other sources or counts as a replica's data.
func (s *Store) syncSource(source fileSource) error {
	if source.name == "" {
		return nil
	}
	handle, err := s.options.FS.Open(source.name)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close(), s.options.FS.SyncDirectory(path.Dir(source.name)))
}

// measureSource trusts the part of the original that was never lost, and all other bytes up to their first corrupt table.
func (s *Store) measureSource(file *hotFile, handle vfs.File) (fileSource, error) {
	status, err := handle.GetStatus()
	if err != nil || file.isOriginal(status) && !file.isDamaged {
		return fileSource{status: status, intactSize: status.Size}, err
	}
	source := fileSource{status: status}
	if file.isOriginal(status) {
		source.intactSize = min(status.Size, file.intactSize)
	}
	for _, live := range s.listLiveTables(file) {
		if live.end <= source.intactSize {
			continue
		}
		if err := table.VerifyTable(live.info, io.NewSectionReader(handle, live.offset, live.info.Size)); errors.Is(err, codec.ErrCorrupt) {
			return source, nil
		} else if err != nil {
			return source, err
		}
		source.intactSize = live.end
	}
	// The last tables may have been released since the caller computed its required size.
	source.intactSize = status.Size
	return source, nil
}
