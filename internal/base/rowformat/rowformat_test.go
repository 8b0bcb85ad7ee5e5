package rowformat

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"
)

func encodeRows(t rapid.TB, options Options, rows []parquetRow) []byte {
	var output bytes.Buffer
	writer := NewWriter(&output, options)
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
	for isHex, lines := range map[bool][]string{false: {"key,value", "\"a,b\",\"\"\"\r\n\xff\"", `c,""`}, true: {"key_hex,value_hex", "612c62,220d0aff", `63,""`}} {
		if actual, expected := string(encodeRows(t, Options{Format: CSV, IsHex: isHex}, rows)), strings.Join(lines, "\n")+"\n"; actual != expected {
			t.Errorf("the file is %q, expected %q", actual, expected)
		}
	}
}
