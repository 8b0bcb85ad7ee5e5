package recoverypoint

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// EncodeRecord returns value in the record format of recovery points, which named snapshots share.
func EncodeRecord(value any) []byte { return encodeRecord(value) }

// DecodeRecord is the inverse of EncodeRecord.
func DecodeRecord(data []byte, value any) error { return decodeRecord(data, value) }

// ReadRecord returns an extent that has passed the checksum of a record. A negative length means the rest of the object.
func ReadRecord(
	objects *objstore.Client, priority objstore.Priority, name string, offset, length int64, deadline time.Time,
) ([]byte, error) {
	request := objstore.ReadRequest{Priority: priority, Name: name, Offset: offset, Length: length}
	return objects.Read(request, verifyRecord, deadline)
}
