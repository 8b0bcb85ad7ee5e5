package importfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

const (
	repeatedRowMemory = 4 << 20
	// maxSeriesBytes bounds the rows of one series in a repeated hour.
	maxSeriesBytes = 64 << 20
	// maxDeferredTextSize bounds the part of a line that is kept for a rejection.
	maxDeferredTextSize = 64 << 10
	rowNumberSize       = 8
	seriesIDSize        = 16
)

// deferRow holds a record in or near a repeated hour until the end of its file, since later rows decide its instant.
// A daily file of many meters has millions, so they are sorted on disk: by a hash of the series and of the clock
// change, and then by the number in the file.
func (r *fileReader) deferRow(position int64, text []byte) (err error) {
	changeTime := getChangeTime(r.record.GetRepeatedTimes())
	r.key, err = r.parser.key.AppendSeries(r.key[:0], r.record)
	if err != nil {
		return r.rejectRow(position, text, err)
	}
	seriesID := xxh3.Hash128Seed(r.key, uint64(changeTime)).Bytes()
	r.entryKey = binary.BigEndian.AppendUint64(append(r.entryKey[:0], seriesID[:]...), r.recordCount)
	r.value = binary.AppendUvarint(binary.AppendUvarint(r.value[:0], r.recordCount), uint64(position))
	r.value = r.record.AppendFields(codec.AppendBytes(r.value, text[:min(len(text), maxDeferredTextSize)]))
	if len(r.value) > kv.MaxValueSize {
		err = fmt.Errorf("the row lies near a repeated hour, and has more than %d bytes", kv.MaxValueSize)
		return r.rejectRow(position, text, err)
	}
	return r.repeatedRows.addEntry(r.parser.options.TemporaryDirectory, r.entryKey, r.value)
}

func getChangeTime(times []rowtemplate.RepeatedTime) int64 {
	return times[slices.IndexFunc(times, func(time rowtemplate.RepeatedTime) bool { return time.Shift > 0 })].ChangeTime
}

// resolveRepeatedRows passes the deferred rows to the handler.
func (r *fileReader) resolveRepeatedRows() error {
	rows, err := r.repeatedRows.sortEntries()
	if err != nil {
		return err
	}
	for hasRow := rows.Next(); hasRow; {
		key, value, _ := rows.GetEntry()
		seriesID := [seriesIDSize]byte(key)
		var series [][]byte
		for byteCount := 0; hasRow && bytes.HasPrefix(key, seriesID[:]); key, value, _ = rows.GetEntry() {
			series = append(series, slices.Clone(value))
			byteCount += len(value)
			if byteCount > maxSeriesBytes {
				return fmt.Errorf("more than %d bytes of rows in one repeated hour differ only in their times; the key template must name the meter", maxSeriesBytes)
			}
			hasRow = rows.Next()
		}
		if err := r.resolveSeries(series); err != nil {
			return err
		}
	}
	if err := rows.GetError(); err != nil {
		return err
	}
	return r.passOrderedRows()
}

// restoreRecord decodes a value of deferRow, which the sorter's checksum has protected.
func (r *fileReader) restoreRecord(encoded []byte) (rowNumber uint64, position int64, text []byte) {
	reader := codec.NewReader(encoded)
	rowNumber = reader.ReadUvarint()
	position = int64(reader.ReadUvarint())
	text = reader.ReadBytes()
	r.record.DecodeFields(&reader)
	return rowNumber, position, text
}

func (r *fileReader) resolveSeries(series [][]byte) error {
	rowTimes := make([][]rowtemplate.RepeatedTime, len(series))
	fieldHashes := make([]uint64, len(series))
	var fields []byte
	for index, encoded := range series {
		r.restoreRecord(encoded)
		fields = r.record.AppendFields(fields[:0])
		fieldHashes[index] = xxh3.Hash(fields)
		r.record.ClearRepeatedTimes()
		_ = r.buildRow() // addResolvedRow reports the error.
		rowTimes[index] = slices.Clone(r.record.GetRepeatedTimes())
	}
	// Each filter has its own order: an interval that starts before the change may end after it.
	changeTime := getChangeTime(rowTimes[0])
	for filterIndex := range rowTimes[0] {
		var times []seriesTime
		for index, row := range rowTimes {
			if row[filterIndex].ChangeTime == changeTime {
				times = append(times, seriesTime{&row[filterIndex], fieldHashes[index]})
			}
		}
		chooseOccurrences(times, r.parser.options.RepeatedHour)
	}
	for index, encoded := range series {
		if err := r.addResolvedRow(encoded, rowTimes[index], len(series)); err != nil {
			return err
		}
	}
	return nil
}

func (r *fileReader) addResolvedRow(encoded []byte, times []rowtemplate.RepeatedTime, seriesRowCount int) error {
	rowNumber, position, text := r.restoreRecord(encoded)
	copy(r.record.GetRepeatedTimes(), times)
	err := r.buildRow()
	isUndecided := func(time rowtemplate.RepeatedTime) bool {
		return time.Shift > 0 && time.Chosen == rowtemplate.OccurrenceUnknown
	}
	if err == nil && slices.ContainsFunc(times, isUndecided) {
		err = fmt.Errorf("the time lies in the hour that %s repeats, and the order of the %d rows that its series "+
			"has near it does not tell which occurrence it is. If the file has that hour once, add --repeated-hour "+
			"earlier or later. Otherwise keep the rows in the order of time, without copies, or add offsets",
			r.parser.options.TimeZone, seriesRowCount)
	}
	if err != nil {
		return r.rejectRow(position, text, err)
	}
	return r.addRow(rowNumber, position)
}
