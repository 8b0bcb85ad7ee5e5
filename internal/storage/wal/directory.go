package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	segmentNameFormat   = "%012d.log"
	boundsNamePrefix    = "bounds-"
	boundsVersionFormat = boundsNamePrefix + "v%d-"
	boundsNameFormat    = boundsVersionFormat + "%d-%d-%d"
)

// bounds says which segments form the log, so that a missing one is noticed. Any other segment file is a spare.
// It is stored as the name of an empty file: a rename is atomic and works on a full disk.
type bounds struct {
	first, last   segmentNumber
	firstSequence Sequence
}

func (b bounds) formatName() string {
	name := fmt.Sprintf(boundsNameFormat, formatVersion, b.first, b.last, b.firstSequence)
	return fmt.Sprintf("%s-%08x", name, codec.ComputeChecksum([]byte(name)))
}

func parseBounds(name string) (b bounds, isValid bool) {
	_, err := fmt.Sscanf(name, boundsNameFormat, new(int), &b.first, &b.last, &b.firstSequence)
	return b, err == nil && b.formatName() == name
}

// directory is the files of a log. One task at a time changes it.
type directory struct {
	fs     vfs.FS
	path   string
	bounds bounds
	// isLinkUnsupported is set once the file system has refused a hard link.
	isLinkUnsupported atomic.Bool
}

// openDirectory reads or creates the bounds and returns the numbers of all segment files.
func openDirectory(fileSystem vfs.FS, directoryPath string) (*directory, []segmentNumber, error) {
	if err := fileSystem.CreateDirectory(directoryPath); err != nil {
		return nil, nil, err
	}
	d := &directory{fs: fileSystem, path: directoryPath}
	names, err := fileSystem.ListDirectory(directoryPath)
	if err != nil {
		return nil, nil, err
	}
	var numbers []segmentNumber
	var boundsNames []string
	for _, name := range names {
		var number segmentNumber
		if isBoundsName(name) {
			boundsNames = append(boundsNames, name)
		} else if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && name == fmt.Sprintf(segmentNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	if len(boundsNames) == 0 {
		boundsNames, err = d.restoreLinkedBounds()
	}
	if err == nil && len(boundsNames) > 0 {
		err = d.loadBounds(boundsNames)
	}
	if err == nil {
		numbers, err = d.restoreFromLinks(numbers)
	}
	switch {
	case err != nil || len(boundsNames) > 0:
	case len(numbers) > 0:
		err = d.inferBounds(numbers)
	default:
		err = d.createBounds(bounds{first: 1, firstSequence: 1})
	}
	if err != nil {
		return nil, nil, err
	}
	// A killed process can leave directory updates that are visible but not durable.
	if err := fileSystem.SyncDirectory(directoryPath); err != nil {
		return nil, nil, err
	}
	if err := d.ensureLinkDirectory(); err != nil {
		return nil, nil, err
	}
	if err := d.linkBounds(); err != nil {
		return nil, nil, err
	}
	return d, numbers, d.unlinkSpares()
}

func (d *directory) createBounds(b bounds) error {
	d.bounds = b
	return d.createEmptyFile(path.Join(d.path, b.formatName()))
}

func (d *directory) createEmptyFile(name string) error {
	file, err := d.fs.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// loadBounds keeps the newest of names. A copy over an earlier copy of the log leaves several, and bounds only grow.
func (d *directory) loadBounds(names []string) error {
	corruptErr := fmt.Errorf("%w: found bounds files %q, expected valid names of one log", codec.ErrCorrupt, names)
	for _, name := range names {
		var found int
		if _, err := fmt.Sscanf(name, boundsVersionFormat, &found); err == nil && found != formatVersion {
			return version.CheckFormat("the log in "+d.path, found, formatVersion)
		}
		b, isValid := parseBounds(name)
		if !isValid {
			return corruptErr
		}
		d.bounds = bounds{
			first: max(d.bounds.first, b.first), last: max(d.bounds.last, b.last),
			firstSequence: max(d.bounds.firstSequence, b.firstSequence),
		}
	}
	index := slices.Index(names, d.bounds.formatName())
	if index < 0 {
		return corruptErr
	}
	for _, name := range slices.Delete(names, index, index+1) {
		if err := d.fs.Remove(path.Join(d.path, name)); err != nil {
			return err
		}
	}
	return nil
}

func (d *directory) setBounds(b bounds) error {
	err := d.retryAfterDeletion(func() error {
		return d.fs.Rename(path.Join(d.path, d.bounds.formatName()), path.Join(d.path, b.formatName()))
	})
	if err != nil {
		return err
	}
	d.bounds = b
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return err
	}
	return d.linkBounds()
}

func (d *directory) getSegmentPath(number segmentNumber) string {
	return path.Join(d.path, fmt.Sprintf(segmentNameFormat, number))
}

// addSegment extends the bounds by one segment, reusing the file of spare unless that is nil or deleted.
// The number is durable before anything is written under it, so no file holds older sectors with that number.
func (d *directory) addSegment(spare *segment) (*segment, error) {
	extended := d.bounds
	extended.last++
	added, name := &segment{number: extended.last}, d.getSegmentPath(extended.last)
	var err error
	if spare != nil {
		if err = d.fs.Rename(d.getSegmentPath(spare.number), name); err == nil {
			added.file, err = d.fs.Open(name)
		}
	}
	if spare == nil || errors.Is(err, fs.ErrNotExist) {
		err = d.retryAfterDeletion(func() (err error) {
			added.file, err = d.fs.Create(name)
			return err
		})
	} else {
		added.fileSize = spare.fileSize
	}
	if err == nil {
		err = added.recordInode()
	}
	if err != nil {
		return nil, err
	}
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return nil, err
	}
	if err := d.linkSegments(added.number, added.number); err != nil {
		return nil, err
	}
	return added, d.setBounds(extended)
}
