//go:build !linux

package vfs

func (*osFile) NewResidentReader() ResidentReader { return noResidentReader{} }
