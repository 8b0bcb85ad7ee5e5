package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// countConfirmingReads returns how many consecutive reads must return the same bad bytes before the object, not the transfer, counts as corrupt.
// Two transfers damage the same byte with probability 1/length, so a short extent needs more reads for a false verdict to stay below 2^-24.
func countConfirmingReads(length int) int {
	const confidenceBits, minReadCount = 24, 3
	bitsPerRead := max(bits.Len(uint(length))-1, 1)
	return max(1+(confidenceBits+bitsPerRead-1)/bitsPerRead, minReadCount)
}

// ReadRequest names an extent of an object.
type ReadRequest struct {
	Priority Priority
	Name     string
	Offset   int64
	// Length is negative for the rest of the object.
	Length int64
	// IsWholeObject says that Length is the object's size, as does a negative Length at Offset 0.
	// The object's attributes then tell a corrupt transfer from a corrupt object.
	IsWholeObject bool
	// Buffer, if set, has Length bytes. A Read that is not hedged may return the extent in it.
	Buffer []byte
	// IsHedged allows a second GET when the first is slow. It suits small reads that a user waits for.
	IsHedged bool
	// SkipsAbsenceConfirmation returns the first ErrNotFound, for a caller that repeats the read in another way.
	SkipsAbsenceConfirmation bool
}

// Verifier fails unless data is intact. The body of any GET can be corrupt, so no read returns bytes without one.
type Verifier func(data []byte) error

// Read returns an extent that has passed verify. Unless the read is hedged, verify runs last for those bytes.
// It reads again when verify fails; an error that wraps codec.ErrCorrupt means that the stored bytes are bad.
func (c *Client) Read(request ReadRequest, verify Verifier, deadline time.Time) ([]byte, error) {
	if request.IsHedged {
		var read SharedRead
		read.Start(c, request, verify, deadline, nil)
		return read.Wait(time.Time{})
	}
	call := c.beginCall(request.Priority, deadline)
	call.objectName = request.Name
	return call.readVerified(request, verify, func() ([]byte, error) { return call.getExtent(request) })
}

// readVerified repeats sendGet until its bytes pass verify, or the call fails.
func (c *call) readVerified(
	request ReadRequest, verify Verifier, sendGet func() ([]byte, error),
) (data []byte, err error) {
	var badChecksum uint32
	identicalCount := 0
	err = c.retryAttempt(func() error {
		// A repeated bad body is read again without backoff, so that damage is reported well before the deadline.
		for {
			if data, err = c.getConfirmingAbsence(request, sendGet); err != nil {
				return err
			}
			cause := verify(data)
			if cause == nil {
				return nil
			}
			if checksum := codec.ComputeChecksum(data); identicalCount == 0 || checksum != badChecksum {
				badChecksum, identicalCount = checksum, 1
				// The cause is not wrapped, since it would classify the object as corrupt.
				return fmt.Errorf("%w: %s", errUnverified, cause.Error())
			}
			if identicalCount++; identicalCount >= countConfirmingReads(len(data)) {
				if err := c.checkTransfer(request, data); err != nil {
					return err
				}
				return fmt.Errorf("%w in %d identical reads: %w", codec.ErrCorrupt, identicalCount, cause)
			}
		}
	})
	if errors.Is(err, ErrNotFound) {
		// An object that is absent from a wrong bucket is not damaged.
		err = cmp.Or(c.client.CheckLabel(request.Priority, c.deadline), err)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %q at offset %d, length %d: %w", request.Name, request.Offset, request.Length, err)
	}
	return data, nil
}

func (c *call) getConfirmingAbsence(request ReadRequest, sendGet func() ([]byte, error)) (data []byte, err error) {
	if request.SkipsAbsenceConfirmation {
		return sendGet()
	}
	err = ConfirmAbsence(c.client.scheduler, c.deadline, func() (err error) {
		data, err = sendGet()
		return err
	})
	return data, err
}

// checkTransfer fails if the store's attributes show that it does not hold body. A faulty proxy or network card
// damages every transfer in the same way.
func (c *call) checkTransfer(request ReadRequest, body []byte) error {
	if request.Offset != 0 || request.Length >= 0 && !request.IsWholeObject {
		return nil
	}
	attributes, err := c.getAttributes(request.Name)
	if err == nil && attributes.ContradictsBody(body) {
		err = fmt.Errorf("%w: the body of %d bytes lacks the size or checksum that the store reports", errUnverified, len(body))
	}
	return err
}

func (c call) getExtent(request ReadRequest) (data []byte, err error) {
	err = c.sendRequest(OperationGet, max(request.Length, 0), func(deadline time.Time) error {
		store := c.client.pacedStores[c.priority]
		data, err = getInto(store, request.Buffer, request.Name, request.Offset, request.Length, deadline)
		return err
	})
	return data, err
}
