package objstore

import (
	"fmt"
	"time"
)

// UnverifiedBody is the body of one GET. Its bytes can be reached only through a Verifier. The zero value is empty.
type UnverifiedBody struct{ data []byte }

// ReadParts is Read for an extent whose parts have their own checksums, and are useful without each other. It does not
// read again for a part that fails, so that proves no damage.
func (c *Client) ReadParts(request ReadRequest, deadline time.Time) (UnverifiedBody, error) {
	data, err := c.Read(request, func([]byte) error { return nil }, deadline)
	return UnverifiedBody{data}, err
}

// ReadOnce sends one GET for a whole object, for a caller that must not wait behind a Client's limits and retries.
func ReadOnce(store Store, name string, deadline time.Time) (UnverifiedBody, error) {
	data, err := store.Get(name, 0, -1, deadline)
	return UnverifiedBody{data}, err
}

// GetSize returns the number of bytes that arrived.
func (b UnverifiedBody) GetSize() int64 { return int64(len(b.data)) }

// Verify passes the whole body to verify.
func (b UnverifiedBody) Verify(verify Verifier) error { return verify(b.data) }

// GetPart returns length bytes from offset of the body, if they pass verify.
func (b UnverifiedBody) GetPart(offset, length int64, verify Verifier) ([]byte, error) {
	if offset+length > b.GetSize() {
		return nil, fmt.Errorf("%w: the body has %d bytes, expected %d", ErrTruncated, b.GetSize(), offset+length)
	}
	part := b.data[offset : offset+length]
	if err := verify(part); err != nil {
		return nil, err
	}
	return part, nil
}

// Recycle is RecycleBuffer for a body whose parts nothing refers to any more.
func (b UnverifiedBody) Recycle() { RecycleBuffer(b.data) }
