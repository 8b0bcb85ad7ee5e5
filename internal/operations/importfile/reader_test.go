package importfile

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/text/encoding/unicode"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

var formats = []rowformat.Format{rowformat.CSV, rowformat.JSONLines, rowformat.Parquet}

func readAll(options Options, content string) (rows []string, _ error) {
	parser, err := NewParser(options)
	if err == nil {
		_, err = parser.ReadRows("in/meter-7.csv.gz", strings.NewReader(content), RowHandler{AddRow: func(key, value []byte, _ int64) error {
			rows = append(rows, string(key), string(value))
			return nil
		}})
	}
	return rows, err
}

func compressText(text string) string {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return output.String()
}

func FuzzExportedRowsImportUnchanged(f *testing.F) {
	for _, value := range []string{"", " ", "a,b;c", "\"", "a\r\nb\r\r\n\n\r", "\r", "\xff\xfe\x00", "\ufeff", `\.`, strings.Repeat("x", bufferSize-8) + strings.Repeat("\r\n", 9)} {
		f.Add(value, value)
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		expected := []string{"a" + key[:min(len(key), 100)], value, "b", value}
		for index, format := range slices.Repeat(formats, 2) {
			var output bytes.Buffer
			writer := rowformat.NewWriter(&output, rowformat.Options{Format: format, IsHex: index >= len(formats)}, math.MaxInt64)
			for row := range slices.Chunk(expected, 2) {
				_ = writer.WriteRow([]byte(row[0]), []byte(row[1])) // A buffer does not fail.
			}
			_ = writer.Close()
			for _, content := range []string{output.String(), compressText(output.String())} {
				if rows, err := readAll(Options{Format: format}, content); err != nil || !slices.Equal(rows, expected) {
					t.Fatalf("%s gives %.80q and the error %v, expected %.80q", format, rows, err, expected)
				}
			}
		}
	})
}

func FuzzReadRows(f *testing.F) {
	for _, content := range []string{"key;value\na;\"b\r\n\"", `{"key":"a","value_hex":"00"}`, "PAR1", "\x1f\x8b"} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		for _, format := range formats {
			rows, _ := readAll(Options{Format: format, Prefix: []byte("a")}, content)
			for row := range slices.Chunk(rows, 2) {
				if !strings.HasPrefix(row[0], "a") {
					t.Fatalf("key %q is accepted", row[0])
				}
			}
		}
	})
}

func TestFilesWorkAsPeopleSaveThem(t *testing.T) {
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key\tvalue\r\na\t1\r\nb\té, 2\r\n")
	for _, content := range []string{
		"key,value\na,1\nb,\"é, 2\"",
		"\ufeffKey;VALUE\r\na;1\r\n\r\n;\r\n  \r\nb;é, 2\r\n",
		"sep=;\n;\nkey;value\na;1\nb;é, 2\n",
		"Readings of \"January\n\nsep=;\nnote;\"value\";\"key\"\nx;1;a\ny;é, 2;b\n",
		"key, value\na, 1\nb, \"é, 2\"\n",
		utf16Text,
		"key,value\ra,1\r\rb,\"é, 2\"\r",
		"\ufeff{\"Key\": \"a\", \"value\": \"1\", \"other\": [1]}\r\n\r\n\ufeff {\"key_hex\": \"62\", \"value\": \"\\u00e9, 2\"}",
	} {
		options := Options{Format: rowformat.CSV}
		if strings.Contains(content, "{") {
			options.Format = rowformat.JSONLines
		}
		if rows, err := readAll(options, content); err != nil || !slices.Equal(rows, []string{"a", "1", "b", "é, 2"}) {
			t.Errorf("%q gives %q and the error %v", content, rows, err)
		}
	}
}

func TestCSVKeepsTheBytesOfFields(t *testing.T) {
	for content, expected := range map[string]string{
		"key,value,\"energy, Wh\"\na,   17,1\n":        "   17",
		"key,value, note\na, ,1\n":                     " ",
		"key, value\na, \t5\n":                         "\t5",
		"key\tvalue\na\t{\"wh\":17,\"l\":\"1\"}\n":     `{"wh":17,"l":"1"}`,
		"key,value,note\r\na,3/4\" inlet,\"\r\n\"\r\n": `3/4" inlet`,
		"note,key,value\r\n3/4\",a,\"1\r\n2\"\r\n":     "1\r\n2",
		"key; value;\na; 2;\n":                         "2",
		"Readings,\nkey,value\na,1\n":                  "1",
	} {
		if rows, err := readAll(Options{Format: rowformat.CSV, Prefix: []byte("a")}, content); err != nil || !slices.Equal(rows, []string{"a", expected}) {
			t.Errorf("%q gives %q and the error %v, expected the value %q", content, rows, err, expected)
		}
	}
}

func TestCommentAboveTheHeaderIsNoRow(t *testing.T) {
	if rows, err := readAll(Options{Format: rowformat.CSV, KeyTemplate: "m/{{key}}"}, "# meter, reading\nkey,value\n1,2\n"); err != nil || !slices.Equal(rows, []string{"m/1", "2"}) {
		t.Errorf("the rows are %q and the error is %v", rows, err)
	}
}

// singleFailureReader fails once, and then reports its end.
type singleFailureReader struct{ failure error }

func (r *singleFailureReader) Read([]byte) (int, error) {
	err := r.failure
	r.failure = io.EOF
	return 0, err
}

func TestReadErrorAtAnyOffsetFailsTheFile(t *testing.T) {
	// A connection that closes early gives such an error.
	failure := fmt.Errorf("connection closed: %w", io.EOF)
	for _, format := range formats {
		var output bytes.Buffer
		writer := rowformat.NewWriter(&output, rowformat.Options{Format: format}, math.MaxInt64)
		parser, err := NewParser(Options{Format: format, TemporaryDirectory: t.TempDir()})
		if err := errors.Join(err, writer.WriteRow([]byte("a"), []byte("1")), writer.Close()); err != nil {
			t.Fatal(err)
		}
		for _, content := range []string{output.String(), compressText(output.String())} {
			for size := range len(content) + 1 {
				input := io.MultiReader(iotest.HalfReader(strings.NewReader(content[:size])), &singleFailureReader{failure})
				if _, err := parser.ReadRows("", input, RowHandler{AddRow: func(_, _ []byte, _ int64) error { return nil }}); !errors.Is(err, failure) {
					t.Fatalf("a failure after %d bytes of %q gives the error %v", size, content, err)
				}
			}
		}
	}
}

func TestBadInputNamesLineAndCause(t *testing.T) {
	csvOptions, jsonOptions := Options{Format: rowformat.CSV, Prefix: []byte("a")}, Options{Format: rowformat.JSONLines}
	truncated := compressText("key,value\na,1\n")
	for _, test := range []struct {
		options           Options
		content, expected string
	}{
		{csvOptions, "", "the file is empty"},
		{csvOptions, "title\n", "is a header"},
		{csvOptions, "key,value,note\ra,1,x\n", "line 1 has a CR without an LF"},
		{csvOptions, "key,value\r\r\na,1\r\r\n", "line 1 has a CR without an LF"},
		{csvOptions, "key,value\r" + strings.Repeat("a,1\r", bufferSize) + "a,2\na,3\r", "has an LF after lines that end with only CR"},
		{csvOptions, "key,value\na,1\nEnd of report", `line 3: the row "End of report" has only 1 of the header's 2 fields`},
		{Options{Format: rowformat.JSONLines, ValueTemplate: "{{wh|number}}"}, `{"key":"a","wh":null}`, `line 1: "wh" is null, expected a value`},
		{csvOptions, "title\na,1\nkey,value\nab,2\n", `line 2: "a,1" is a valid row above the header in line 3`},
		{csvOptions, "a;\"1\n2\"\nkey;value\n", "line 1: \"a;\\\"1\" is a valid row above the header"},
		{csvOptions, "key,value\na,1\r2\n", "line 2: the row has a CR without an LF"},
		{csvOptions, "key,value\na,\"1\"2\n", "line 2: extraneous or missing quote: field 2 continues"},
		{csvOptions, "key,value\na, \"1\"\n", "line 2: field 2 has a space before its opening quote"},
		{csvOptions, "key,value\na,\"" + strings.Repeat(strings.Repeat("x", 999)+"\n", maxRecordSize/999), "or has an unclosed quote"},
		{jsonOptions, "[" + strings.Repeat("1,", maxRecordSize/2), fmt.Sprint("line 1: the row exceeds the limit of ", maxRecordSize)},
		{Options{Format: rowformat.CSV, KeyTemplate: "m/{{key}}"}, "key,value\na,1\n\ufeff\"Value\",KEY\n", "line 3: the row repeats the header"},
		{csvOptions, "id,value\na,1", `lack "key"`},
		{csvOptions, "key,Key,value\na,b,1", "line 1: the columns are ambiguous"},
		{csvOptions, "title\nkey,value\n\na,1,5", "line 4: the row has 3 fields"},
		{csvOptions, "key,value\na,\"1\n\"\nab,\"2\n", "line 4: extraneous or missing"},
		{csvOptions, "key,value\nb,1", `line 2: invalid argument: key "b" lacks the prefix`},
		{csvOptions, "key,value\n" + strings.Repeat("a", 5000) + ",1", "line 2: key has 5000 bytes"},
		{csvOptions, "key,value_hex\na,0x", "line 2: encoding/hex"},
		{csvOptions, truncated[:len(truncated)-4], "unexpected EOF"},
		{csvOptions, "PAR1", "the format is csv"},
		{jsonOptions, "\nkey,value", "line 2: the record starts with"},
		{jsonOptions, `{"key":"a"}`, `line 1: the object lacks "value"`},
		{jsonOptions, `{"key":"a","value":"","delete":true}`, "is a deletion"},
		{Options{Format: rowformat.CSV, ValueTemplate: "{{key}}"}, "\xff\xfek\x00e\x00y\x00\n\x00a", "UTF-16 text is truncated"},
		{jsonOptions, `{"key":"a","value":1}`, "expected a string"},
		{jsonOptions, `{"key":"a","key_hex":"61","value":""}`, "two members"},
		{jsonOptions, `{"key":"a","value":""} {"key":"b","value":""}`, "exactly one"},
		{jsonOptions, `{"key":"a","value":"","x`, "line 1"},
		{Options{Format: rowformat.Parquet}, "key,value", "the format is parquet"},
		{Options{Format: rowformat.CSV, KeyTemplate: "{{key|pad 2}}"}, "key,value\n123,", `line 2: column "key": "123" is not a number of 1 to 2 digits`},
		{Options{Format: rowformat.CSV, ValueTemplate: "{{value|number}}"}, "key;value\na;1,5", "is not a JSON number"},
		{Options{Format: rowformat.CSV, KeyTemplate: "{{key|upper}}"}, "", "the filter is"},
		{Options{Format: rowformat.CSV, KeyTemplate: "{key}"}, "", "names no column"},
		{Options{Format: rowformat.CSV, ValueTemplate: `{"wh":{{wh|number},"m":{{key}}}`}, "", `unclosed placeholder "{{wh|number"`},
	} {
		if _, err := readAll(test.options, test.content); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.60q gives the error %.200v, expected %q", test.content, err, test.expected)
		}
	}
}

func TestTemplatesFormatParquetTypes(t *testing.T) {
	type reading struct {
		Meter  uint32
		Time   time.Time `parquet:"time,timestamp(microsecond)"`
		Day    int32     `parquet:"day,date"`
		Energy int64     `parquet:"energy,decimal(3:10)"`
		Volts  float32
		Note   *string
	}
	var output bytes.Buffer
	readings := []reading{{42, time.Date(2025, 1, 31, 23, 30, 0, 0, time.UTC), 20119, -25, 230.1, new(`a "b"`)}, {}}
	if err := parquet.Write(&output, readings); err != nil {
		t.Fatal(err)
	}
	rows, err := readAll(Options{
		Format: rowformat.Parquet, KeyTemplate: "m/{{meter|pad 8}}/{{day|digits}}/{{time|digits|slice 8 14}}",
		ValueTemplate: `{"note":{{note|trim|json}},"kwh":{{energy}},"v":{{ volts | number }}}`,
	}, output.String())
	expected := []string{"m/00000042/20250131/233000", `{"note":"a \"b\"","kwh":-0.025,"v":230.1}`}
	if !slices.Equal(rows, expected) || err == nil || !strings.Contains(err.Error(), `row 2: "note" is null`) {
		t.Errorf("the rows are %q and the error is %v, expected %q and then a null", rows, err, expected)
	}
}

// float16Type adds the annotation for which the library has no type.
type float16Type struct{ parquet.Type }

func (float16Type) LogicalType() *format.LogicalType {
	return &format.LogicalType{Value: &format.Float16Type{}}
}

func TestFixedLengthParquetColumnsFollowTheirAnnotation(t *testing.T) {
	schema := parquet.NewSchema("reading", parquet.Group{
		"a_group": parquet.Group{"serial": parquet.Leaf(parquet.FixedLenByteArrayType(3))},
		"b_half":  parquet.Leaf(float16Type{parquet.FixedLenByteArrayType(2)}),
		"c_id":    parquet.UUID(),
		"d_hash":  parquet.Leaf(parquet.FixedLenByteArrayType(16)),
	})
	const id = "\x00\x11\x22\x33\x44\x55\x66\x77\x88\x99\xaa\xbb\xcc\xdd\xee\xff"
	var row parquet.Row
	for index, field := range []string{"a\x00\xff", "\x00\x3c", id, id} {
		row = append(row, parquet.FixedLenByteArrayValue([]byte(field)).Level(0, 0, index))
	}
	var output bytes.Buffer
	writer := parquet.NewWriter(&output, schema)
	if _, err := writer.WriteRows([]parquet.Row{row}); err != nil {
		t.Fatal(err)
	} else if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	options := Options{Format: rowformat.Parquet, KeyTemplate: "m/{{c_id}}", ValueTemplate: "{{a_group.serial}}{{d_hash}}"}
	expected := []string{"m/00112233-4455-6677-8899-aabbccddeeff", "a\x00\xff" + id}
	if rows, err := readAll(options, output.String()); err != nil || !slices.Equal(rows, expected) {
		t.Errorf("the rows are %q and the error is %v, expected %q", rows, err, expected)
	}
	options.ValueTemplate = "{{b_half}}"
	if _, err := readAll(options, output.String()); err == nil || !strings.Contains(err.Error(), "unsupported type FLOAT16") {
		t.Errorf("the error is %v, expected a refusal of FLOAT16", err)
	}
}

func TestDuplicateKeyNamesBothRows(t *testing.T) {
	newFile := func(name, content string) File {
		return File{name, func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("key,value\n" + content)), nil }}
	}
	parser, _ := NewParser(Options{Format: rowformat.CSV})
	sorter, err := importsort.NewSorter(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer sorter.Close()
	stager := Stager{Parser: parser, Sorter: sorter, MemoryLimit: 1 << 20}
	_, _, err = stager.StageFiles(context.Background(), []File{newFile("first", "b,1\na,1\n"), newFile("second", "a,1\nc,1\na,2\n")})
	if err == nil || !strings.Contains(err.Error(), "first, line 3 and second, line 4\n") {
		t.Errorf("the error is %v, expected both positions", err)
	}
}
