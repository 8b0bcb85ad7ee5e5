//go:build !linux

package vfs

import "errors"

// PunchHole frees nothing outside Linux; the extent's space returns when the file is removed.
func (f *osFile) PunchHole(_, _ int64) error { return nil }

func (f *osFile) Allocate(size int64) error { return f.appendZeros(size) }

func (f *osFile) WriteBack(_, _ int64) error { return nil }

func (f *osFile) WriteDirect([]byte, int64, Durability) error { return errors.ErrUnsupported }

func (f *osFile) syncMetadata() error { return classifyError(f.File.Sync()) }

// ReadSynced reads through the cache, since only Linux is known to keep a page as clean after its write-back failed.
func (f *osFile) ReadSynced(buffer []byte) error {
	_, err := f.ReadAt(buffer, 0)
	return err
}
