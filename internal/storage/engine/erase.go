package engine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const erasePollInterval = 10 * time.Millisecond

// EraseDeadExtents durably overwrites with zeros each byte of the local files that belongs to no held table, also in
// the pages that it shares with one. It covers the tables that were released before the call, and waits for the
// FileWriters that are open. What an earlier punch or removal has returned to the file system is out of its reach.
func (s *Store) EraseDeadExtents() error {
	s.mutex.Lock()
	// A file that has failed to be removed is only among the dirty ones.
	files := slices.Concat(slices.Collect(maps.Values(s.files)), s.dirtyFiles)
	s.mutex.Unlock()
	files = slices.DeleteFunc(files, func(file *hotFile) bool { return file.id.IsOverflow() })
	slices.SortFunc(files, func(a, b *hotFile) int { return cmp.Compare(a.id, b.id) })
	for _, file := range slices.Compact(files) {
		if err := s.eraseFile(file); err != nil {
			return fmt.Errorf("erase the dead extents of hot table file %q: %w", file.name, err)
		}
	}
	return nil
}

func (s *Store) eraseFile(file *hotFile) error {
	// An excluded file gets no further writer, so the wait ends. The reclaim task then frees its dead pages.
	for !s.excludeFromReuse(file) {
		s.options.Scheduler.Sleep(erasePollInterval)
	}
	s.reclaimMutex.Lock()
	defer s.reclaimMutex.Unlock()
	extents := s.listUnusedBytes(file)
	if len(extents) == 0 {
		return nil
	}
	handle, err := s.openFiles.acquireFile(file)
	if err != nil {
		return ignoreAbsence(err)
	}
	defer handle.releaseReference()
	// A write beyond the end would hide a truncation from RestoreFiles.
	size, err := handle.GetSize()
	if err != nil {
		return err
	}
	zeros := make([]byte, writeBufferSize)
	for _, e := range extents {
		end := min(e.end, size)
		for offset := e.start; offset < end && err == nil; offset += writeBufferSize {
			_, err = handle.WriteAt(zeros[:min(end-offset, writeBufferSize)], offset)
		}
	}
	return errors.Join(err, handle.Sync())
}

// listUnusedBytes returns the extents of file that have disk space and no live table. It requires reclaimMutex.
func (s *Store) listUnusedBytes(file *hotFile) []extent {
	if file.allocatedBytes == 0 {
		return nil
	}
	var used []extent
	for _, live := range s.listLiveTables(file) {
		used = append(used, extent{live.offset, live.end})
	}
	return subtractExtents([]extent{{0, file.size}}, uniteExtents(used, file.holes))
}
