package checkpoint

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/version"
)

// A record is the version, then for each change the key, the value's length plus one (zero for a deletion) and the value.
// The log supplies the checksum.
const formatVersion = version.Checkpoint

func (c Change) estimateEncodedSize() int64 {
	const lengthFieldsSize = 4
	return int64(len(c.Key) + len(c.Value) + lengthFieldsSize)
}

func appendChanges(record []byte, changes []Change) []byte {
	record = append(record, formatVersion)
	for _, change := range changes {
		record = codec.AppendBytes(record, change.Key)
		if change.Value == nil {
			record = append(record, 0)
		} else {
			record = append(binary.AppendUvarint(record, uint64(len(change.Value))+1), change.Value...)
		}
	}
	return record
}

// decodeChanges returns changes whose values alias record.
func decodeChanges(record []byte) ([]Change, error) {
	reader := codec.NewReader(record)
	if found := reader.ReadUint8(); found != formatVersion && reader.GetError() == nil {
		return nil, version.CheckFormat("a checkpoint record", int(found), formatVersion)
	}
	var changes []Change
	for reader.HasMore() {
		change := Change{Key: string(reader.ReadBytes())}
		if length := reader.ReadUvarint(); length > 0 {
			change.Value = reader.ReadFixed(length - 1)
		}
		changes = append(changes, change)
	}
	if err := reader.GetError(); err != nil {
		return nil, err
	}
	return changes, nil
}
