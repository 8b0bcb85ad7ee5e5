package checkpoint

import (
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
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
	return decodeSelectedChanges(record, func(int, []byte) bool { return true })
}

// decodeSelectedChanges is decodeChanges for the changes that isSelected accepts.
func decodeSelectedChanges(record []byte, isSelected func(index int, key []byte) bool) ([]Change, error) {
	reader := codec.NewReader(record)
	if found := reader.ReadUint8(); found != formatVersion && reader.GetError() == nil {
		return nil, version.CheckFormat("a checkpoint record", int(found), formatVersion)
	}
	var changes []Change
	for index := 0; reader.HasMore(); index++ {
		key, value := reader.ReadBytes(), []byte(nil)
		if length := reader.ReadUvarint(); length > 0 {
			value = reader.ReadFixed(length - 1)
		}
		if isSelected(index, key) {
			changes = append(changes, Change{Key: string(key), Value: value})
		}
	}
	if err := reader.GetError(); err != nil {
		return nil, err
	}
	return changes, nil
}
