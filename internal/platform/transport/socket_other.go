//go:build !linux

package transport

import (
	"io"
	"net"
	"syscall"
)

// configureSocket does nothing where TCP_USER_TIMEOUT does not exist; the write deadline still ends a stalled connection.
func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

// delayAcknowledgements returns reader where TCP_QUICKACK does not exist.
func delayAcknowledgements(_ net.Conn, reader io.Reader) io.Reader { return reader }
