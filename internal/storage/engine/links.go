package engine

import (
	"errors"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// Each table file has a second hard link outside Options.Directory, so that it outlives a deletion and a crash before RestoreFiles.
// A link is never kept to any other inode than that of the file's name, since the disk budget counts each file once.

// LinkDirectorySuffix extends Options.Directory to the directory of the links. Whoever disposes of a Store must include it.
const LinkDirectorySuffix = "-links"

func (s *Store) getLinkDirectory() string { return s.options.Directory + LinkDirectorySuffix }

// getLinkPath omits the extension, by which a cleaner may select files.
func (s *Store) getLinkPath(file *hotFile) string {
	return path.Join(s.getLinkDirectory(), strings.TrimSuffix(path.Base(file.name), fileSuffix))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ignoreLinkRefusal lets a file go without its link if the file system cannot create one. RestoreFiles tries again.
func ignoreLinkRefusal(err error) error {
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, vfs.ErrNoSpace) {
		return nil
	}
	return ignoreAbsence(err)
}

// createLink also creates the directory of newName if it is missing.
func (s *Store) createLink(oldName, newName string) error {
	disk := s.options.FS
	err := disk.Link(oldName, newName)
	if errors.Is(err, fs.ErrNotExist) {
		if err = disk.CreateDirectory(path.Dir(newName)); err == nil {
			err = disk.Link(oldName, newName)
		}
	}
	return err
}

// replaceLink is durable after syncLinks.
func (s *Store) replaceLink(file *hotFile) error {
	if err := s.removeLink(file); err != nil {
		return err
	}
	return s.createLink(file.name, s.getLinkPath(file))
}

func (s *Store) removeLink(file *hotFile) error {
	return ignoreAbsence(s.options.FS.Remove(s.getLinkPath(file)))
}

func (s *Store) syncLinks() error {
	return ignoreAbsence(s.options.FS.SyncDirectory(s.getLinkDirectory()))
}

// restoreFromLink gives file its name again, in place of any other file that has taken it.
func (s *Store) restoreFromLink(file *hotFile) error {
	disk := s.options.FS
	if err := ignoreAbsence(disk.Remove(file.name)); err != nil {
		return err
	}
	if err := s.createLink(s.getLinkPath(file), file.name); err != nil {
		return err
	}
	return disk.SyncDirectory(s.options.Directory)
}

func (s *Store) removeUnreferencedLinks() error {
	isReferenced := map[string]bool{}
	for _, file := range s.dirtyFiles {
		isReferenced[s.getLinkPath(file)] = true
	}
	names, err := s.options.FS.ListDirectory(s.getLinkDirectory())
	for _, name := range names {
		if linkPath := path.Join(s.getLinkDirectory(), name); err == nil && isLinkName(name) && !isReferenced[linkPath] {
			err = ignoreAbsence(s.options.FS.Remove(linkPath))
		}
	}
	return ignoreAbsence(err)
}

func isLinkName(name string) bool {
	_, err := strconv.ParseUint(name, 16, 64)
	return err == nil
}

// restoreLinks links the files whose names are intact, and whose links were deleted, replaced, or refused by a full disk.
func (s *Store) restoreLinks(files []*hotFile) (err error) {
	for _, file := range files {
		if err == nil {
			err = s.replaceLink(file)
		}
	}
	return errors.Join(ignoreLinkRefusal(err), s.syncLinks())
}
