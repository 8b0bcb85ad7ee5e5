//go:build !linux

package transport

import "syscall"

// configureSocket does nothing where TCP_USER_TIMEOUT does not exist; the write deadline still ends a stalled connection.
func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }
