//go:build !linux

package vfs

// ReadIdentity is empty, since it needs the boot ID of Linux.
func (o *OS) ReadIdentity() string { return "" }
