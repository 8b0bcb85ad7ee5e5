package importfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"pgregory.net/rapid"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
)

// The file is from DuckDB 1.5.1, with PARQUET_VERSION v2. The deltas of value and id have 33 bits.
func TestDuckDBIntegersWithWideDeltasAreExact(t *testing.T) {
	content, err := os.ReadFile("testdata/duckdb-v2.parquet")
	if err != nil {
		t.Fatal(err)
	}
	var expected []string
	for index := range 40 {
		value, id := index*7, index
		if index == 5 {
			value = math.MinInt32
		} else if index%2 == 0 {
			id = math.MaxUint32 - index
		}
		expected = append(expected, fmt.Sprintf("%02d", index), fmt.Sprint(value, id))
	}
	if rows, err := readAll(Options{Format: rowformat.Parquet, ValueTemplate: "{{value}} {{id}}"}, string(content)); err != nil || !slices.Equal(rows, expected) {
		t.Errorf("the rows are %q and the error is %v, expected %q", rows, err, expected)
	}
}

func TestParquetEncodingsPreserveValues(t *testing.T) {
	type row struct {
		Key      string  `parquet:"key,delta"`
		Plain    string  `parquet:"plain,plain"`
		Lengths  string  `parquet:"lengths"`
		Repeated *string `parquet:"repeated,dict"`
		Small    int32   `parquet:"small,delta"`
		Large    int64   `parquet:"large,delta"`
		Split    float64 `parquet:"split,split"`
		Flag     bool    `parquet:"flag"`
	}
	rowGenerator := rapid.Custom(func(t *rapid.T) row {
		text := rapid.StringN(0, 9, -1).Draw(t, "text")
		return row{"a" + text, text, text, new(text[:min(len(text), 1)]), rapid.Int32().Draw(t, "small"), rapid.Int64().Draw(t, "large"), float64(len(text)) / 4, len(text)%2 == 0}
	})
	rapid.Check(t, func(t *rapid.T) {
		var output bytes.Buffer
		var expected []string
		rows := rapid.SliceOfN(rowGenerator, rapid.IntRange(0, 300).Draw(t, "rowCount"), 300).Draw(t, "rows")
		if err := parquet.Write(&output, rows, parquet.DataPageVersion(rapid.IntRange(1, 2).Draw(t, "version")), parquet.Compression(&parquet.Snappy),
			parquet.PageBufferSize(rapid.IntRange(100, 5000).Draw(t, "pageSize")), parquet.MaxRowsPerRowGroup(200)); err != nil {
			t.Fatal(err)
		}
		for _, r := range rows {
			expected = append(expected, r.Key, fmt.Sprintf("%s %s %s %d %d %v %t", r.Plain, r.Lengths, *r.Repeated, r.Small, r.Large, r.Split, r.Flag))
		}
		options := Options{Format: rowformat.Parquet, ValueTemplate: "{{plain}} {{lengths}} {{repeated}} {{small}} {{large}} {{split}} {{flag}}"}
		if actual, err := readAll(options, output.String()); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("the rows are %q and the error is %v, expected %q", actual, err, expected)
		}
	})
}

// columnFile is a file with the required column key, two rows, and one data page.
type columnFile struct {
	element    format.SchemaElement
	encoding   format.Encoding
	codec      format.CompressionCodec
	dictionary string
	page       string
	editFooter func(footer *format.FileMetaData)
}

func (f columnFile) encodeFile() string {
	output := []byte(parquetMagic)
	appendPage := func(header format.PageHeader, page string) {
		header.UncompressedPageSize = int32(len(page))
		if f.codec == format.Lz4 {
			// Hadoop's two lengths precede a block of literals.
			page = string([]byte{0, 0, 0, byte(len(page)), 0, 0, 0, byte(len(page) + 1), byte(len(page) << 4)}) + page
		}
		header.CompressedPageSize = int32(len(page))
		encoded, _ := thrift.Marshal(new(thrift.CompactProtocol), &header)
		output = append(append(output, encoded...), page...)
	}
	if f.dictionary != "" {
		appendPage(format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: 2})}, f.dictionary)
	}
	appendPage(format.PageHeader{DataPageHeader: thrift.New(format.DataPageHeader{NumValues: 2, Encoding: f.encoding})}, f.page)
	f.element.Name = "key"
	chunk := format.ColumnMetaData{Type: f.element.Type.V, Codec: f.codec, NumValues: 2, DataPageOffset: 4, TotalCompressedSize: int64(len(output) - 4)}
	footer := format.FileMetaData{
		NumRows: 2, Schema: []format.SchemaElement{{NumChildren: thrift.New[int32](1)}, f.element},
		RowGroups:        []format.RowGroup{{NumRows: 2, Columns: []format.ColumnChunk{{MetaData: chunk}}}},
		KeyValueMetadata: []format.KeyValue{{Key: "reviewed", Value: "yes"}},
	}
	if f.editFooter != nil {
		f.editFooter(&footer)
	}
	encoded, _ := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	// The value of a metadata key is optional.
	encoded = bytes.Replace(encoded, []byte("\x18\x03yes"), nil, 1)
	return string(binary.LittleEndian.AppendUint32(append(output, encoded...), uint32(len(encoded)))) + parquetMagic
}

func newElement(physical format.Type, logical format.LogicalTypeValue) format.SchemaElement {
	return format.SchemaElement{Type: thrift.New(physical), LogicalType: format.LogicalType{Value: logical}}
}

const twoIntegers, twoLongs = "\x07\x00\x00\x00\x2c\x01\x00\x00", "\x07\x00\x00\x00\x00\x00\x00\x00\x2c\x01\x00\x00\x00\x00\x00\x00"

func TestParquetIsDecodedExactlyOrRefused(t *testing.T) {
	integer := newElement(format.Int32, nil)
	convertedDate := newElement(format.Int64, nil)
	convertedDate.ConvertedType = thrift.New(deprecated.Date)
	timestamp := &format.TimestampType{Unit: format.TimeUnit{Value: &format.MilliSeconds{}}}
	for _, test := range []struct {
		file     columnFile
		expected string
	}{
		{columnFile{element: integer, page: twoIntegers}, "[7 7 300 300] <nil>"},
		{columnFile{element: format.SchemaElement{Type: thrift.New(format.FixedLenByteArray), TypeLength: thrift.New[int32](3)}, page: "abcdef" + strings.Repeat("\x00", 8)}, "[abc abc def def] <nil>"},
		{columnFile{element: integer, page: twoIntegers, codec: format.Lz4}, "[7 7 300 300] <nil>"},
		{columnFile{element: integer, encoding: format.RLEDictionary, dictionary: twoIntegers, page: "\x01\x03\x01"}, "[300 300 7 7] <nil>"},
		{columnFile{element: integer, encoding: format.RLEDictionary, dictionary: twoIntegers, page: "\x01\x02\x01"}, "fewer values than its header"},
		{columnFile{element: integer, encoding: format.RLEDictionary, dictionary: twoIntegers, page: "\x02\x04\x02"}, "index or level 2"},
		{columnFile{element: newElement(format.Int32, &format.IntType{BitWidth: 16}), page: twoIntegers[:4]}, "it has 1 values"},
		{columnFile{element: integer, encoding: format.ByteStreamSplit, page: twoLongs}, "it has 4 values"},
		{columnFile{element: integer, encoding: format.DeltaBinaryPacked, page: "\x80\x01\x04\x02\x00\x00\x41\x00\x00\x00" + strings.Repeat("\x01", 260)}, "deltas have 65 bits"},
		{columnFile{element: integer, encoding: format.DeltaBinaryPacked, page: "\x80\x01\x04\x02\x00\x00\x10\x00\x00\x00\x01"}, "fewer values than its header"},
		{columnFile{element: newElement(format.Int64, &format.DateType{}), page: twoLongs}, "unsupported type DATE, stored as INT64"},
		{columnFile{element: convertedDate, page: twoLongs}, "unsupported type INT64 with the converted type"},
		{columnFile{element: newElement(format.Int32, timestamp), page: twoLongs}, "stored as INT32"},
		{columnFile{element: newElement(format.Double, &format.IntType{BitWidth: 64}), page: twoLongs}, "stored as DOUBLE"},
		{columnFile{element: newElement(format.Int64, &format.IntType{BitWidth: 32, IsSigned: true}), page: twoLongs}, "stored as INT64"},
		{columnFile{element: newElement(format.Int64, &format.StringType{}), page: twoLongs}, "unsupported type STRING, stored as INT64"},
		{columnFile{element: newElement(format.Float, &format.DecimalType{Precision: 5}), page: twoIntegers}, "stored as FLOAT"},
		{columnFile{element: newElement(format.Int32, &format.IntType{BitWidth: 8}), page: twoIntegers}, `row 2: column "key": the value 300 is outside`},
		{columnFile{element: integer, page: twoLongs, editFooter: func(footer *format.FileMetaData) { footer.RowGroups[0].Columns[0].MetaData.Type = format.Int64 }}, "has the type INT64"},
		{columnFile{element: integer, page: twoIntegers, editFooter: func(footer *format.FileMetaData) { footer.RowGroups[0].NumRows = 1 }}, "2 values in 1 rows"},
		{columnFile{element: integer, page: twoIntegers, editFooter: func(footer *format.FileMetaData) { footer.RowGroups[0].Columns[0].FilePath = "a" }}, "in another file"},
		{columnFile{element: integer, page: twoIntegers, editFooter: func(footer *format.FileMetaData) { footer.NumRows = 3 }}, "the footer counts 3 rows"},
	} {
		if actual := fmt.Sprint(readAll(Options{Format: rowformat.Parquet, ValueTemplate: "{{key}}"}, test.file.encodeFile())); !strings.Contains(actual, test.expected) {
			t.Errorf("the result is %s, expected %q", actual, test.expected)
		}
	}
}

// FuzzDecodeValues runs without convertPanic.
func FuzzDecodeValues(f *testing.F) {
	f.Add([]byte("\x01\x03\x01"), uint8(format.RLEDictionary), uint8(2))
	f.Add([]byte("\x80\x01\x04\x02\x00\x00\x21\x00\x00\x00"+twoLongs), uint8(format.DeltaBinaryPacked), uint8(2))
	f.Add([]byte("\x80\x01\x04\x01\x00\x80\x01\x04\x01\x04ab"), uint8(format.DeltaByteArray), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, encoding, count uint8) {
		for _, columnType := range []parquet.Type{parquet.BooleanType, parquet.Int32Type, parquet.Int96Type, parquet.DoubleType, parquet.ByteArrayType, parquet.FixedLenByteArrayType(2)} {
			values, err := decodeValues(columnType, format.Encoding(encoding%10), data, int(count), booleans)
			for index := 0; err == nil && index < int(count); index++ {
				if values.getValue(index).IsNull() {
					t.Fatalf("value %d of type %s is null", index, columnType)
				}
			}
		}
	})
}
