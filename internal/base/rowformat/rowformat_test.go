package rowformat

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"
)

func encodeRows(t rapid.TB, options Options, rows []parquetRow) []byte {
	var output bytes.Buffer
	writer := NewWriter(&output, options, math.MaxInt64)
	for _, row := range rows {
		key, value := slices.Clone(row.Key), slices.Clone(row.Value)
		if err := writer.WriteRow(key, value); err != nil {
			t.Fatal(err)
		}
		clear(key)
		clear(value)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func requireRows(t rapid.TB, actual, expected []parquetRow) {
	if !slices.EqualFunc(actual, expected, func(a, b parquetRow) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		t.Fatalf("the file has %.40q, expected %.40q", actual, expected)
	}
}

func decodeParquet(t rapid.TB, data []byte) []parquetRow {
	rows, err := parquet.Read[parquetRow](bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestParquetAndJSONPreserveAnyBytes(t *testing.T) {
	field := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rowGenerator := rapid.Custom(func(t *rapid.T) parquetRow { return parquetRow{field.Draw(t, "key"), field.Draw(t, "value")} })
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(rowGenerator).Draw(t, "rows")
		requireRows(t, decodeParquet(t, encodeRows(t, Options{Format: Parquet}, expected)), expected)
		var actual []parquetRow
		for line := range bytes.Lines(encodeRows(t, Options{Format: JSONLines, IsHex: rapid.Bool().Draw(t, "isHex")}, expected)) {
			var fields map[string]string
			if err := json.Unmarshal(line, &fields); err != nil || len(fields) != 2 {
				t.Fatalf("line %q gave %q and error %v", line, fields, err)
			}
			key, _ := hex.AppendDecode([]byte(fields["key"]), []byte(fields["key_hex"]))
			value, _ := hex.AppendDecode([]byte(fields["value"]), []byte(fields["value_hex"]))
			actual = append(actual, parquetRow{key, value})
		}
		requireRows(t, actual, expected)
	})
}

func TestParquetPreservesSeveralRowGroupsOfLargeValues(t *testing.T) {
	var expected []parquetRow
	for index := range 40 {
		expected = append(expected, parquetRow{fmt.Appendf(nil, "%4096d", index), bytes.Repeat([]byte{byte(index)}, index%2*(4<<20))})
	}
	requireRows(t, decodeParquet(t, encodeRows(t, Options{Format: Parquet}, expected)), expected)
}

// requireTrueBounds checks each page index and each row group's statistics against the values. Spark skips rows by them.
func requireTrueBounds(t rapid.TB, data []byte) (keyPageCount int) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	for groupIndex, group := range file.RowGroups() {
		for columnIndex, chunk := range group.ColumnChunks() {
			stored := file.Metadata().RowGroups[groupIndex].Columns[columnIndex]
			bounds, statistics := file.ColumnIndexes()[2*groupIndex+columnIndex], stored.MetaData.Statistics
			locations, pages, rowIndex := file.OffsetIndexes()[2*groupIndex+columnIndex].PageLocations, chunk.Pages(), int64(0)
			for pageIndex, location := range locations {
				page, err := pages.ReadPage()
				if err != nil || location.FirstRowIndex != rowIndex {
					t.Fatalf("page %d starts at row %d, expected %d (error %v)", pageIndex, location.FirstRowIndex, rowIndex, err)
				}
				values := make([]parquet.Value, page.NumValues())
				count, _ := page.Values().ReadValues(values)
				for _, value := range values[:count] {
					isOutside := func(minimum, maximum []byte) bool {
						return bytes.Compare(value.ByteArray(), minimum) < 0 || bytes.Compare(value.ByteArray(), maximum) > 0
					}
					if stored.ColumnIndexOffset != 0 && (bounds.NullPages[pageIndex] || isOutside(bounds.MinValues[pageIndex], bounds.MaxValues[pageIndex])) ||
						(statistics.MinValue != nil || statistics.MaxValue != nil) && isOutside(statistics.MinValue, statistics.MaxValue) {
						t.Fatalf("column %d has %.40q in page %d, outside its bounds", columnIndex, value.ByteArray(), pageIndex)
					}
				}
				if rowIndex += int64(count); columnIndex == 0 && stored.ColumnIndexOffset != 0 {
					keyPageCount++
				}
			}
			if _ = pages.Close(); rowIndex != group.NumRows() {
				t.Fatalf("the indexed pages have %d of %d rows", rowIndex, group.NumRows())
			}
		}
	}
	return keyPageCount
}

func TestParquetIndexBoundsItsRows(t *testing.T) {
	// The index truncates its bounds, which must carry over bytes of 0xff.
	field := rapid.SliceOfN(rapid.SampledFrom([]byte("\x00a\xff")), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		prefix := bytes.Repeat(field.Draw(t, "prefix"), rapid.IntRange(0, 20).Draw(t, "repeatCount"))
		var rows []parquetRow
		for _, suffix := range slices.SortedFunc(slices.Values(rapid.SliceOfNDistinct(field, 1, -1, hex.EncodeToString).Draw(t, "suffixes")), bytes.Compare) {
			rows = append(rows, parquetRow{slices.Concat(prefix, []byte("\xff"), suffix), slices.Concat(field.Draw(t, "value"), prefix)})
		}
		requireTrueBounds(t, encodeRows(t, Options{Format: Parquet}, rows))
	})
	var rows []parquetRow
	for index := range 50_000 {
		rows = append(rows, parquetRow{fmt.Appendf(nil, "m/%08d/h/%d", index, index), fmt.Appendf(nil, `{"wh":%d}`, index%977)})
	}
	if count := requireTrueBounds(t, encodeRows(t, Options{Format: Parquet}, rows)); count < 3 {
		t.Errorf("the keys have only %d indexed pages", count)
	}
}

func TestFilesEndSoonAfterTheirTargetSize(t *testing.T) {
	for _, format := range []Format{Parquet, CSV, JSONLines} {
		for _, targetSize := range []int{8 << 10, 1 << 20} {
			for _, randomByteCount := range []int{4, 100} {
				var output bytes.Buffer
				writer, random, value := NewWriter(&output, Options{Format: format}, int64(targetSize)), rand.NewChaCha8([32]byte{}), make([]byte, 100)
				for index := 0; !writer.IsFull(); index++ {
					_, _ = random.Read(value[:randomByteCount])
					_ = writer.WriteRow(fmt.Appendf(nil, "m/%08d", index), value) // A buffer does not fail.
				}
				if err := writer.Close(); err != nil || output.Len() < targetSize*3/4 || output.Len() > targetSize*5/4 {
					t.Errorf("%s with %d random bytes a row has %d bytes (error %v), expected about %d", format, randomByteCount, output.Len(), err, targetSize)
				}
			}
		}
	}
}

func TestCSVAgreesWithTheStandardReader(t *testing.T) {
	// That reader drops a carriage return before a line feed.
	field := rapid.SliceOf(rapid.SampledFrom([]byte("a,\" \n\xff\x00")))
	rowGenerator := rapid.Custom(func(t *rapid.T) parquetRow { return parquetRow{field.Draw(t, "key"), field.Draw(t, "value")} })
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(rowGenerator).Draw(t, "rows")
		records, err := csv.NewReader(bytes.NewReader(encodeRows(t, Options{Format: CSV}, expected))).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		var actual []parquetRow
		for _, record := range records[1:] {
			actual = append(actual, parquetRow{[]byte(record[0]), []byte(record[1])})
		}
		requireRows(t, actual, expected)
	})
}

func TestCSVQuotesAndKeepsBytes(t *testing.T) {
	rows := []parquetRow{{[]byte("a,b"), []byte("\"\r\n\xff")}, {[]byte("c"), nil}}
	for isHex, lines := range map[bool][]string{false: {`"key","value"`, "\"a,b\",\"\"\"\r\n\xff\"", `c,""`}, true: {`"key_hex","value_hex"`, "612c62,220d0aff", `63,""`}} {
		if actual, expected := string(encodeRows(t, Options{Format: CSV, IsHex: isHex}, rows)), strings.Join(lines, "\n")+"\n"; actual != expected {
			t.Errorf("the file is %q, expected %q", actual, expected)
		}
	}
}
