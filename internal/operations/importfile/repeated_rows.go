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
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

const (
	repeatedRowMemory = 4 << 20
	// maxSeriesBytes bounds the rows of one series in a repeated hour.
	maxSeriesBytes = 64 << 20
	// maxDeferredTextSize bounds the part of a line that is kept for a rejection.
	maxDeferredTextSize = 64 << 10
	seriesIDSize        = 16
)

// repeatedRowStore holds the rows of repeated hours until the end of their file, since later rows decide their
// instants. A daily file of many meters has millions, so it sorts them by series on disk.
type repeatedRowStore struct {
	sorter     *importsort.Sorter
	writer     *importsort.Writer
	rowCount   uint64
	key, value []byte
}

func (s *repeatedRowStore) close() {
	if s.sorter != nil {
		_ = s.sorter.Close() // The file has no name, and is not needed again.
	}
}

// deferRow stores the record under a hash of its series and of the clock change, and its number in the file.
func (r *fileReader) deferRow(position int64, text []byte) (err error) {
	store := &r.repeatedRows
	if store.sorter == nil {
		store.sorter, err = importsort.NewSorter(r.parser.options.TemporaryDirectory)
		if err != nil {
			return err
		}
		store.writer = store.sorter.NewWriter(repeatedRowMemory)
	}
	changeTime := getChangeTime(r.record.GetRepeatedTimes())
	r.key, err = r.parser.key.AppendSeries(r.key[:0], r.record)
	if err != nil {
		return r.rejectRow(position, text, err)
	}
	seriesID := xxh3.Hash128Seed(r.key, uint64(changeTime)).Bytes()
	store.rowCount++
	store.key = binary.BigEndian.AppendUint64(append(store.key[:0], seriesID[:]...), store.rowCount)
	store.value = binary.AppendUvarint(store.value[:0], uint64(position))
	store.value = r.record.AppendFields(codec.AppendBytes(store.value, text[:min(len(text), maxDeferredTextSize)]))
	if len(store.value) > kv.MaxValueSize {
		return r.rejectRow(position, text, fmt.Errorf("the row lies in a repeated hour, and has more than %d bytes", kv.MaxValueSize))
	}
	return store.writer.AddRow(store.key, store.value)
}

func getChangeTime(times []rowtemplate.RepeatedTime) int64 {
	return times[slices.IndexFunc(times, func(time rowtemplate.RepeatedTime) bool { return time.Shift > 0 })].ChangeTime
}

// resolveRepeatedRows passes the deferred rows to the handler.
func (r *fileReader) resolveRepeatedRows() error {
	store := &r.repeatedRows
	if store.sorter == nil {
		return nil
	}
	if err := store.writer.Flush(); err != nil {
		return err
	}
	input, err := store.sorter.Finish(func() error { return nil })
	if err != nil {
		return err
	}
	rows := importapi.NewRowReader(len(input.Blocks), input.ReadBlock)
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
	return rows.GetError()
}

// restoreRecord decodes a value of deferRow, which the sorter's checksum has protected.
func (r *fileReader) restoreRecord(encoded []byte) (position int64, text []byte) {
	reader := codec.NewReader(encoded)
	position = int64(reader.ReadUvarint())
	text = reader.ReadBytes()
	r.record.DecodeFields(&reader)
	return position, text
}

func (r *fileReader) resolveSeries(series [][]byte) error {
	rowTimes := make([][]rowtemplate.RepeatedTime, len(series))
	for index, encoded := range series {
		r.restoreRecord(encoded)
		r.record.ClearRepeatedTimes()
		_ = r.buildRow() // addResolvedRow reports the error.
		rowTimes[index] = slices.Clone(r.record.GetRepeatedTimes())
	}
	// Each filter has its own order: an interval that starts before the change may end after it.
	changeTime := getChangeTime(rowTimes[0])
	for filterIndex := range rowTimes[0] {
		var times []*rowtemplate.RepeatedTime
		for _, row := range rowTimes {
			if row[filterIndex].ChangeTime == changeTime {
				times = append(times, &row[filterIndex])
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
	position, text := r.restoreRecord(encoded)
	copy(r.record.GetRepeatedTimes(), times)
	err := r.buildRow()
	isUndecided := func(time rowtemplate.RepeatedTime) bool {
		return time.Shift > 0 && time.Chosen == rowtemplate.OccurrenceUnknown
	}
	if err == nil && slices.ContainsFunc(times, isUndecided) {
		err = fmt.Errorf("the time lies in the hour that %s repeats, and the order of the %d rows that its series has there "+
			"does not tell which occurrence it is. If the file has that hour once, add --repeated-hour earlier or later. "+
			"Otherwise keep the rows in the order of time, without copies, or add offsets", r.parser.options.TimeZone, seriesRowCount)
	}
	if err != nil {
		return r.rejectRow(position, text, err)
	}
	return r.handler.AddRow(r.key, r.value, position)
}
