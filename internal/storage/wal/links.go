package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// The bounds file and each segment inside the bounds have a second hard link outside the log's directory, so that they
// outlive a deletion and a crash before RestoreFiles. A link is durable before its segment enters the bounds, and is
// durably removed before the file is reused. Otherwise recovery could give one file two segment numbers.

// LinkDirectorySuffix extends Options.Directory to the directory of the links. Whoever disposes of a log must include it.
const LinkDirectorySuffix = "-links"

// linkNameFormat lacks the extension by which log cleaners select files.
const linkNameFormat = "%012d"

func (d *directory) getLinkDirectory() string { return d.path + LinkDirectorySuffix }

func (d *directory) getLinkPath(number segmentNumber) string {
	return path.Join(d.getLinkDirectory(), fmt.Sprintf(linkNameFormat, number))
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) ensureLinkDirectory() error {
	if _, err := d.fs.ListDirectory(d.getLinkDirectory()); errors.Is(err, fs.ErrNotExist) {
		return d.fs.CreateDirectory(d.getLinkDirectory())
	}
	return nil
}

// linkSegments gives the segments from first to last new links. RestoreFiles repeats it for one that is deleted.
func (d *directory) linkSegments(first, last segmentNumber) error {
	if err := d.ensureLinkDirectory(); err != nil {
		return err
	}
	for number := first; number <= last; number++ {
		if err := ignoreAbsence(d.replaceLink(number)); errors.Is(err, errors.ErrUnsupported) {
			d.isLinkUnsupported.Store(true)
		} else if err != nil {
			return err
		}
	}
	return ignoreAbsence(d.fs.SyncDirectory(d.getLinkDirectory()))
}

// replaceLink is atomic, so that no crash leaves a segment without its link.
func (d *directory) replaceLink(number segmentNumber) error {
	if err := ignoreAbsence(d.syncReplacement(number)); err != nil {
		return err
	}
	temporaryPath := path.Join(d.getLinkDirectory(), "new")
	if err := ignoreAbsence(d.fs.Remove(temporaryPath)); err != nil {
		return err
	}
	if err := d.fs.Link(d.getSegmentPath(number), temporaryPath); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.getLinkPath(number)); err != nil {
		return err
	}
	// A rename between two names of one file keeps both.
	return d.fs.Remove(temporaryPath)
}

// syncReplacement makes a copy that has taken the segment's name durable, since the link may be the only synced file.
func (d *directory) syncReplacement(number segmentNumber) error {
	named, nameErr := d.fs.GetFileStatus(d.getSegmentPath(number))
	linked, linkErr := d.fs.GetFileStatus(d.getLinkPath(number))
	if err := cmp.Or(nameErr, linkErr); err != nil || named.InodeNumber == linked.InodeNumber {
		return err
	}
	file, err := d.fs.Open(d.getSegmentPath(number))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), d.fs.SyncDirectory(d.path))
}

func (d *directory) listLinks() (numbers []segmentNumber, _ error) {
	names, err := d.fs.ListDirectory(d.getLinkDirectory())
	for _, name := range names {
		var number segmentNumber
		if _, err := fmt.Sscanf(name, linkNameFormat, &number); err == nil && name == fmt.Sprintf(linkNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, ignoreAbsence(err)
}

// listLinkedBounds returns the names of the bounds files among the links.
func (d *directory) listLinkedBounds() ([]string, error) {
	names, err := d.fs.ListDirectory(d.getLinkDirectory())
	return slices.DeleteFunc(names, func(name string) bool { return !isBoundsName(name) }), ignoreAbsence(err)
}

// linkBounds repeats the current bounds among the links. It must precede any use of a change of the bounds.
func (d *directory) linkBounds() error {
	names, err := d.listLinkedBounds()
	if err != nil {
		return err
	}
	linkPath := path.Join(d.getLinkDirectory(), d.bounds.formatName())
	if len(names) == 0 {
		err = d.fs.Link(path.Join(d.path, d.bounds.formatName()), linkPath)
	}
	for _, name := range names {
		if oldPath := path.Join(d.getLinkDirectory(), name); oldPath != linkPath && err == nil {
			err = ignoreAbsence(d.fs.Rename(oldPath, linkPath))
		}
	}
	if ignoreAbsence(err) != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return ignoreAbsence(d.fs.SyncDirectory(d.getLinkDirectory()))
}

// restoreLinkedBounds gives a directory without a bounds file those of the links, and returns their names.
func (d *directory) restoreLinkedBounds() ([]string, error) {
	names, err := d.listLinkedBounds()
	for _, name := range names {
		if err == nil {
			err = d.fs.Link(path.Join(d.getLinkDirectory(), name), path.Join(d.path, name))
		}
	}
	return names, err
}

// unlinkSpares removes the links outside the bounds.
func (d *directory) unlinkSpares() error {
	numbers, err := d.listLinks()
	for _, number := range numbers {
		if err == nil && !d.bounds.containsSegment(number) {
			err = ignoreAbsence(d.fs.Remove(d.getLinkPath(number)))
		}
	}
	if err != nil {
		return err
	}
	return ignoreAbsence(d.fs.SyncDirectory(d.getLinkDirectory()))
}

// restoreFromLinks gives each deleted or rotated segment its name again, unless bounds are loaded that exclude it.
// It takes and returns the sorted numbers of the segment files.
func (d *directory) restoreFromLinks(numbers []segmentNumber) ([]segmentNumber, error) {
	linkedNumbers, err := d.listLinks()
	for _, number := range linkedNumbers {
		switch {
		case err != nil || d.bounds != bounds{} && !d.bounds.containsSegment(number):
		case slices.Contains(numbers, number):
			err = d.restoreRotatedSegment(number)
		default:
			numbers, err = append(numbers, number), d.fs.Link(d.getLinkPath(number), d.getSegmentPath(number))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// restoreRotatedSegment replaces the empty file or outdated copy that has taken the segment's name.
func (d *directory) restoreRotatedSegment(number segmentNumber) error {
	segmentPath, linkPath := d.getSegmentPath(number), d.getLinkPath(number)
	named, nameErr := d.fs.GetFileStatus(segmentPath)
	linked, linkErr := d.fs.GetFileStatus(linkPath)
	if err := errors.Join(nameErr, linkErr); err != nil || named == linked || linked.Size == 0 {
		return err
	}
	if named.Size > 0 {
		namedData, nameErr := vfs.ReadFile(d.fs, segmentPath)
		linkedData, linkErr := vfs.ReadFile(d.fs, linkPath)
		if err := errors.Join(nameErr, linkErr); err != nil || !isSuperset(linkedData, namedData, number) {
			return err
		}
	}
	if err := d.fs.Remove(segmentPath); err != nil {
		return err
	}
	return d.fs.Link(linkPath, segmentPath)
}

// isSuperset reports whether data has every written sector of otherData, and more. Sizes prove nothing, since files are reused.
func isSuperset(data, otherData []byte, number segmentNumber) (hasMore bool) {
	parser, other := &segmentParser{data: data, number: number}, &segmentParser{data: otherData, number: number}
	for index := range max(parser.countSectors(), other.countSectors()) {
		state, _, payload := parser.parseSector(index)
		otherState, _, otherPayload := other.parseSector(index)
		if otherState == sectorWritten && !bytes.Equal(payload, otherPayload) {
			return false
		}
		hasMore = hasMore || state == sectorWritten && otherState != sectorWritten
	}
	return hasMore
}

func (b bounds) containsSegment(number segmentNumber) bool {
	return b.first <= number && number <= b.last
}
