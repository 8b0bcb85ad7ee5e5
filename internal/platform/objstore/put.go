package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

var (
	errDifferentBody = errors.New("the body differs from the upload")
	// errPendingPut is final: only another name is safe.
	errPendingPut = errors.New("a failed put may yet replace the object")
)

// putBody is the content of an object with its CRC-32C.
type putBody struct {
	data     []byte
	checksum uint32
}

// newPutBody yields between chunks, since the checksum of a full object takes about 10 ms.
func (c *Client) newPutBody(data []byte) putBody {
	body, yielder := putBody{data: data}, c.scheduler.NewYielder()
	for chunk := range slices.Chunk(data, pacedChunkBytes) {
		yielder.YieldIfDue()
		body.checksum = codec.ExtendChecksum(body.checksum, chunk)
	}
	return body
}

// checksumStore is a Store that would otherwise compute the checksum of a put itself.
type checksumStore interface {
	putBodyIfVersion(name string, body putBody, expected Version, deadline time.Time) error
}

func putIfVersion(store Store, name string, body putBody, expected Version, deadline time.Time) error {
	if checksummed, takesChecksum := store.(checksumStore); takesChecksum {
		return checksummed.putBodyIfVersion(name, body, expected, deadline)
	}
	return store.PutIfVersion(name, body.data, expected, deadline)
}

// PutVerified stores data and confirms the stored size and checksum. It also replaces a damaged object of that name.
// Every put is conditional on the version last seen, so an abandoned attempt that lands late cannot overwrite the verified object.
func (c *Client) PutVerified(priority Priority, name string, data []byte, deadline time.Time) error {
	confirm, err := c.PutUnconfirmed(priority, name, data, deadline)
	if err != nil {
		return err
	}
	return confirm(func() {})
}

// PutUnconfirmed is PutVerified without the UploadCheck, which confirm runs. confirm does not use data.
// Nothing may refer to the object until confirm has returned nil.
func (c *Client) PutUnconfirmed(priority Priority, name string, data []byte, deadline time.Time) (confirm func(onFound func()) error, _ error) {
	call, version, needsPut := c.beginCall(priority, deadline), VersionAbsent, true
	if err := c.CheckNotSuspended(); err != nil && priority != PriorityProbe {
		return nil, fmt.Errorf("put object %q: %w", name, err)
	}
	if err := c.CheckLabel(priority, call.deadline); err != nil {
		return nil, fmt.Errorf("put object %q: %w", name, err)
	}
	// pendingVersions holds the conditions of the failed puts. A server can give equal content the same version again.
	var pendingVersions []Version
	body := c.newPutBody(data)
	err := call.retryAttempt(func() (err error) {
		if needsPut {
			err := call.sendPut(name, int64(len(data)), func(deadline time.Time) error {
				return putIfVersion(c.pacedStores[priority], name, body, version, deadline)
			})
			if err != nil && !errors.Is(err, ErrConflict) {
				pendingVersions = append(pendingVersions, version)
				return err
			}
		}
		version, needsPut, err = call.verifyObject(name, body)
		if err == nil && version != VersionAbsent && slices.Contains(pendingVersions, version) {
			return errPendingPut
		}
		return err
	})
	if err == nil && len(pendingVersions) > 0 {
		err = call.confirmConditions(name)
	}
	if err != nil {
		return nil, fmt.Errorf("put object %q: %w", name, err)
	}
	deadline = call.deadline
	return func(onFound func()) error {
		if check := c.label.checkUpload.Load(); check != nil {
			if err := (*check)(name, version, deadline, onFound); err != nil {
				return fmt.Errorf("put object %q: %w", name, err)
			}
		}
		return nil
	}, nil
}

// verifyObject returns the stored version, and fails unless the object equals body.
// isDamaged is set only on evidence that it is absent or differs, which one bad body is not.
func (c *call) verifyObject(name string, body putBody) (_ Version, isDamaged bool, _ error) {
	data := body.data
	attributes, err := c.getAttributes(name)
	switch {
	case err != nil:
		isDamaged = errors.Is(err, ErrNotFound)
	case attributes.Size != int64(len(data)):
		isDamaged = true
	case attributes.HasChecksum:
		isDamaged = attributes.Checksum != body.checksum
	default:
		request := ReadRequest{Priority: c.priority, Name: name, Length: attributes.Size, IsWholeObject: true}
		verify := func(stored []byte) error {
			if !bytes.Equal(stored, data) {
				return errDifferentBody
			}
			return nil
		}
		_, err = c.readVerified(request, verify, func() ([]byte, error) { return c.getExtent(request) })
		isDamaged = errors.Is(err, codec.ErrCorrupt)
	}
	if isDamaged || IsDamage(err) {
		err = fmt.Errorf("%w: sent %d bytes, the store holds %d", errUnverified, len(data), attributes.Size)
	}
	return attributes.Version, isDamaged, err
}
