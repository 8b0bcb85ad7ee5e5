package objstore

import (
	"bytes"
	"io"
	"sync"
)

// revocableReader is a request body whose buffer the caller may reuse after a put returns.
// net/http can still be reading the body of a request that has failed.
type revocableReader struct {
	mutex  sync.Mutex
	reader *bytes.Reader
}

func (r *revocableReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reader.Read(buffer)
}

func (r *revocableReader) Seek(offset int64, whence int) (int64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reader.Seek(offset, whence)
}

// revokeAccess makes later reads return io.EOF, on which net/http aborts a request that is short of its Content-Length.
func (r *revocableReader) revokeAccess() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reader.Reset(nil)
}

var _ io.ReadSeeker = (*revocableReader)(nil)
