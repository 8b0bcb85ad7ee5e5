package rawio

import (
	"errors"
	"io"
	"net"
)

// Socket is a TCP connection whose Read and Write use a Descriptor. Their errors are those of a net.TCPConn.
type Socket struct {
	*net.TCPConn
	descriptor *Descriptor
}

// NewSocket wraps an open connection.
func NewSocket(connection *net.TCPConn) *Socket {
	descriptor, _ := NewDescriptor(connection) // It fails only for a zero connection.
	return &Socket{connection, descriptor}
}

func (s *Socket) Read(buffer []byte) (int, error) {
	count, err := s.descriptor.Read(buffer)
	return count, s.describeError("read", err)
}

func (s *Socket) Write(data []byte) (int, error) {
	count, err := s.descriptor.Write(data)
	return count, s.describeError("write", err)
}

func (s *Socket) describeError(operation string, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	if pollErr, isWrapped := errors.AsType[*net.OpError](err); isWrapped {
		err = pollErr.Err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err}
}
