package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	extentSize     = 8 << 20
	requestTimeout = 2 * time.Minute
	// maxReadCount GETs of one extent may be corrupt.
	maxReadCount = 40
)

// objectReader reads an object in extents, and fails at the end if it was replaced meanwhile or lacks its checksum.
type objectReader struct {
	objects    *objstore.Client
	name       string
	attributes objstore.Attributes
	// checksum is the CRC-32C of the bytes before offset.
	offset   int64
	checksum uint32
	extent   bytes.Reader
}

// OpenObject returns the content of an object.
func OpenObject(objects *objstore.Client, name string) (io.ReadCloser, error) {
	r := &objectReader{objects: objects, name: name}
	var err error
	r.attributes, err = r.getAttributes()
	return io.NopCloser(r), err
}

func (r *objectReader) getAttributes() (objstore.Attributes, error) {
	return r.objects.GetAttributes(objstore.PriorityCompaction, r.name, time.Now().Add(requestTimeout))
}

func (r *objectReader) Read(output []byte) (int, error) {
	if r.extent.Len() == 0 && r.offset < r.attributes.Size {
		data, err := r.readExtent(min(extentSize, r.attributes.Size-r.offset))
		if err != nil {
			return 0, err
		}
		offset, checksum := r.offset+int64(len(data)), crc32.Update(r.checksum, crc32.MakeTable(crc32.Castagnoli), data)
		if offset == r.attributes.Size {
			if err := r.checkObject(checksum); err != nil {
				return 0, err
			}
		}
		r.offset, r.checksum = offset, checksum
		r.extent.Reset(data)
	}
	return r.extent.Read(output)
}

var errUnconfirmedBody = errors.New("too few reads have returned this body")

// readExtent returns a body that the object's checksum proves, or that several GETs agree on. An extent has no checksum
// of its own, and a file of another program need not have any.
func (r *objectReader) readExtent(length int64) ([]byte, error) {
	// Two transfers of a short extent can have the same damage.
	requiredCount := 2
	if length < 1<<20 {
		requiredCount = 4
	}
	readCounts := map[uint32]int{}
	verify := func(data []byte) error {
		checksum := codec.ComputeChecksum(data)
		readCounts[checksum]++
		if r.attributes.ConfirmsBody(data) || readCounts[checksum] == requiredCount {
			return nil
		}
		return errUnconfirmedBody
	}
	request := objstore.ReadRequest{Priority: objstore.PriorityCompaction, Name: r.name, Offset: r.offset, Length: length}
	for range maxReadCount {
		body, err := r.objects.ReadParts(request, time.Now().Add(requestTimeout))
		if err != nil {
			return nil, err
		}
		if data, err := body.GetPart(0, length, verify); err == nil {
			return data, nil
		}
	}
	return nil, fmt.Errorf("%d reads of object %q at offset %d returned %d different bodies", maxReadCount, r.name, r.offset, len(readCounts))
}

// checkObject takes the CRC-32C of all bytes that were read.
func (r *objectReader) checkObject(checksum uint32) error {
	if current, err := r.getAttributes(); err != nil {
		return err
	} else if current.Version != r.attributes.Version || current.Size != r.attributes.Size {
		return fmt.Errorf("object %q was replaced while it was read", r.name)
	} else if r.attributes.HasChecksum && checksum != r.attributes.Checksum {
		return fmt.Errorf("object %q was read with the CRC-32C %08x, and the server reports %08x", r.name, checksum, r.attributes.Checksum)
	}
	return nil
}
