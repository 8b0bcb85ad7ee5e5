package recoverypoint

import "github.com/curlew-grid/tierkv/internal/platform/objstore"

// EncodeRecord returns value in the record format of recovery points, which named snapshots share.
func EncodeRecord(value any) []byte { return encodeRecord(value) }

// DecodeRecord is the inverse of EncodeRecord.
func DecodeRecord(data []byte, value any) error { return decodeRecord(data, value) }

// NewRecordRequest returns a read that verifies the record's checksum. A negative length means the rest of the object.
func NewRecordRequest(priority objstore.Priority, name string, offset, length int64) objstore.ReadRequest {
	return objstore.ReadRequest{Priority: priority, Name: name, Offset: offset, Length: length, Verify: verifyRecord}
}
