//go:build !linux

package vfs

import "errors"

// OpenVolatile needs the /dev/shm of Linux.
func (o *OS) OpenVolatile() (FS, error) { return nil, errors.ErrUnsupported }

// RemoveVolatile has nothing to remove.
func RemoveVolatile(string) error { return nil }

// RemoveVolatileFile has nothing to remove.
func (o *OS) RemoveVolatileFile(_, _ string) error { return nil }
