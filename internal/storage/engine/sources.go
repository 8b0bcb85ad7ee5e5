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

// Flushes overwrite dead extents, so an older copy of a file can lack any of its tables, and can have some that the
// original has lost.

// tableSet holds the offsets of tables of one file.
type tableSet map[int64]bool

func (s tableSet) containsAll(other tableSet) bool {
	for offset := range other {
		if !s[offset] {
			return false
		}
	}
	return true
}

// fileSource is an open source. Its zero value has no table.
type fileSource struct {
	// name is empty for the descriptor.
	name         string
	handle       vfs.File
	status       vfs.FileStatus
	intactTables tableSet
}

func (f *hotFile) isDamaged() bool { return len(f.lostTables) > 0 }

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
	if file.isOriginal(status) && status.Size == file.size && !file.isDamaged() {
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

// openSources returns the sources of file, up to the first that has all of tables. It requires reclaimMutex.
// The caller calls closeSources, also after an error.
func (s *Store) openSources(file *hotFile, tables []locatedTable) (sources []fileSource, closeSources func(), _ error) {
	var closers []func()
	closeSources = func() {
		for _, closeSource := range closers {
			closeSource()
		}
	}
	for _, name := range []string{file.name, s.getLinkPath(file), ""} {
		handle, closeSource, err := s.openSource(file, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, closeSources, err
		}
		closers = append(closers, closeSource)
		source := fileSource{name: name, handle: handle}
		if err := source.findIntactTables(file, tables); err != nil {
			return nil, closeSources, err
		}
		sources = append(sources, source)
		if len(source.intactTables) == len(tables) {
			break
		}
	}
	return sources, closeSources, nil
}

// openSource takes the name of a fileSource.
func (s *Store) openSource(file *hotFile, name string) (_ vfs.File, closeSource func(), _ error) {
	if name != "" {
		handle, err := s.options.FS.Open(name)
		return handle, func() { _ = handle.Close() }, err // copyTables syncs what it writes
	}
	cached := s.openFiles.acquireCachedFile(file.id)
	if cached == nil {
		return nil, nil, fs.ErrNotExist
	}
	return cached, cached.releaseReference, nil
}

// findIntactTables trusts the tables of the original that were never lost, and verifies all others.
func (f *fileSource) findIntactTables(file *hotFile, tables []locatedTable) (err error) {
	if f.status, err = f.handle.GetStatus(); err != nil {
		return err
	}
	f.intactTables = tableSet{}
	for _, live := range tables {
		if live.end > f.status.Size {
			continue
		}
		if !file.isOriginal(f.status) || file.lostTables[live.offset] {
			err := table.VerifyTable(live.info, io.NewSectionReader(f.handle, live.offset, live.info.Size))
			if errors.Is(err, codec.ErrCorrupt) {
				continue
			} else if err != nil {
				return err
			}
		}
		f.intactTables[live.offset] = true
	}
	return nil
}

// mergeSources returns one source, closed, with each of tables that any source has. It requires reclaimMutex, and a
// file without a writer.
func (s *Store) mergeSources(file *hotFile, tables []locatedTable) (target fileSource, _ error) {
	sources, closeSources, err := s.openSources(file, tables)
	defer closeSources()
	if err != nil {
		return target, err
	}
	// Another process may still be writing under the name, so that takes no table from a later source.
	for _, source := range sources {
		// An original without a table still counts against the disk limit.
		isOnlyCandidate := len(target.intactTables) == 0 && file.isOriginal(source.status)
		if isOnlyCandidate || !target.intactTables.containsAll(source.intactTables) {
			target = source
		}
	}
	for _, source := range sources {
		if err := target.copyTables(&source, tables); err != nil {
			return target, err
		}
	}
	target.handle = nil
	return target, nil
}

// copyTables durably adds those of tables that only source has.
func (f *fileSource) copyTables(source *fileSource, tables []locatedTable) (err error) {
	if f.intactTables.containsAll(source.intactTables) {
		return nil
	}
	for _, live := range tables {
		if f.intactTables[live.offset] || !source.intactTables[live.offset] {
			continue
		}
		reader := io.NewSectionReader(source.handle, live.offset, live.info.Size)
		if _, err := io.CopyN(io.NewOffsetWriter(f.handle, live.offset), reader, live.info.Size); err != nil {
			return err
		}
		f.intactTables[live.offset] = true
	}
	f.status, err = f.handle.GetStatus()
	return errors.Join(err, f.handle.Sync())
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
