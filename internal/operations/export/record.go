package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// errNoRecord marks a record that does not exist.
var errNoRecord = errors.New("the record is absent")

// progressRecord is a file in progressDirectory: that of a finished partition, or the claim, which has no files.
type progressRecord struct {
	PlanID string `json:"plan"`
	Files  []File `json:"files"`
	// Checksum is that of the record with an empty one.
	Checksum string `json:"record_crc32c"`
}

func formatChecksum(data []byte) string { return fmt.Sprintf("%08x", codec.ComputeChecksum(data)) }

func encodeJSON(value any) []byte {
	data, _ := json.MarshalIndent(value, "", "  ") // It fails for none of this package's types.
	return append(data, '\n')
}

func encodeRecord(record progressRecord) []byte {
	record.Checksum = ""
	record.Checksum = formatChecksum(encodeJSON(record))
	return encodeJSON(record)
}

func decodeRecord(data []byte) (record progressRecord, _ error) {
	if json.Unmarshal(data, &record) != nil || !bytes.Equal(data, encodeRecord(record)) {
		return progressRecord{}, fmt.Errorf("%w: the record has a wrong checksum", codec.ErrCorrupt)
	}
	return record, nil
}

func getRecordName(partitionIndex int) string { return fmt.Sprintf("%05d", partitionIndex) }

// findFile returns -1 for a file that is absent. Unlike a listing, it omits no file and finds no deleted one.
func (e *Exporter) findFile(directory, name string) (size int64, _ error) {
	for range objstore.AbsenceConfirmationCount {
		sizes, err := e.options.Destination.GetFileSizes(directory, []string{name})
		if size, isFound := sizes[name]; isFound || err != nil {
			return size, err
		}
	}
	return -1, nil
}

// readRecord fails with errNoRecord, an error of objstore.IsDamage, or that of an outage.
func (e *Exporter) readRecord(name string) (progressRecord, error) {
	size, err := e.findFile(progressDirectory, name)
	if err == nil && size < 0 {
		err = errNoRecord
	}
	var data []byte
	// The client would need dozens of equal reads to call a few bytes corrupt.
	if err == nil && size >= int64(len(encodeRecord(progressRecord{}))) {
		data, err = e.options.Destination.ReadFile(progressDirectory+"/"+name, size, func(data []byte) error {
			_, err := decodeRecord(data)
			return err
		})
	}
	if err != nil {
		return progressRecord{}, err
	}
	return decodeRecord(data)
}

// readPartition is readRecord for a partition. It also reports damage if a file lacks its size.
func (e *Exporter) readPartition(partitionIndex int) (*progressRecord, error) {
	record, err := e.readRecord(getRecordName(partitionIndex))
	if err != nil {
		return nil, err
	} else if record.PlanID != e.plan.id {
		return nil, fmt.Errorf("%w: the record is of another export", codec.ErrCorrupt)
	}
	for _, file := range record.Files {
		if size, err := e.findFile("", file.Name); err != nil {
			return nil, err
		} else if size != file.Bytes {
			return nil, fmt.Errorf("%w: file %s is missing or lacks its size of %d bytes", codec.ErrCorrupt, file.Name, file.Bytes)
		}
	}
	return &record, nil
}
