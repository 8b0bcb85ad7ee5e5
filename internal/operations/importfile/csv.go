package importfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxHeaderLine bounds the title lines above the header.
const maxHeaderLine = 50

type csvReader struct {
	records *csv.Reader
	input   *quotedReturnKeeper
	indexes []int
	isHex   []bool
	buffers [][]byte
	// fieldCount is that of the header, which is on headerLine.
	fieldCount int
	// header is set if a row that equals it is an error.
	header           []string
	headerLine, line int
}

// newCSVReader takes the first line that has all columns as the header, and its delimiter as the file's.
func newCSVReader(text *bufio.Reader, columns []string, hasTemplate bool) (*csvReader, error) {
	var firstErr error
	for lineNumber := 1; lineNumber <= maxHeaderLine; lineNumber++ {
		line, readErr := text.ReadSlice('\n')
		if content := bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r")); bytes.ContainsRune(content, '\r') {
			// encoding/csv would take the rows as further columns of the header, or keep a CR in each last field.
			return nil, fmt.Errorf("line %d has a CR without an LF after it; convert the line endings to LF or CRLF", lineNumber)
		} else if readErr != nil && !errors.Is(readErr, io.EOF) {
			return nil, fmt.Errorf("line %d, in search of the header: %w", lineNumber, readErr)
		} else if lineNumber == 1 && len(line) == 0 {
			return nil, fmt.Errorf("the file is empty, expected a header with the columns %q", columns)
		}
		for _, delimiter := range ",;\t|" {
			r := &csvReader{input: &quotedReturnKeeper{input: text}, headerLine: lineNumber, buffers: make([][]byte, len(columns))}
			header := csv.NewReader(bytes.NewReader(line))
			header.Comma, header.TrimLeadingSpace = delimiter, delimiter != '\t' && bytes.Contains(line, []byte(string(delimiter)+" "))
			names, err := header.Read()
			if err != nil {
				continue
			}
			if r.indexes, r.isHex, err = findColumns(names, columns); err == nil {
				r.records, r.fieldCount = csv.NewReader(r.input), len(names)
				r.records.Comma, r.records.TrimLeadingSpace, r.records.ReuseRecord, r.records.FieldsPerRecord = delimiter, header.TrimLeadingSpace, true, -1
				// An export can hold the key "key" with the value "value".
				if hasTemplate {
					r.header = names
				}
				return r, nil
			} else if errors.Is(err, errAmbiguous) {
				return nil, fmt.Errorf("line %d: %w", lineNumber, err)
			} else if firstErr == nil && len(names) > 1 {
				firstErr = fmt.Errorf("in line %d, %w", lineNumber, err)
			}
		}
	}
	return nil, errors.Join(fmt.Errorf("none of the first %d lines is a header with the columns %q", maxHeaderLine, columns), firstErr)
}

func (r *csvReader) getPosition() int64 { return int64(r.headerLine + r.line) }

func (r *csvReader) readRecord(fields [][]byte, isHex []bool) error {
	var record []string
	for !slices.ContainsFunc(record, func(field string) bool { return field != "" }) || len(record) == 1 && r.fieldCount > 1 && strings.TrimSpace(record[0]) == "" {
		var err error
		r.input.recordSize = 0
		if record, err = r.records.Read(); err != nil {
			if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
				r.line, err = parseErr.StartLine, parseErr.Err
			} else {
				r.line++
			}
			return err
		}
		r.line, _ = r.records.FieldPos(0)
	}
	if len(record) > r.fieldCount {
		return fmt.Errorf("the row has %d fields, and the header %d; a field with a %q needs quotes", len(record), r.fieldCount, r.records.Comma)
	} else if len(record) < r.fieldCount {
		return fmt.Errorf("the row %.60q has only %d of the header's %d fields", strings.Join(record, string(r.records.Comma)), len(record), r.fieldCount)
	}
	if len(r.header) > 0 && strings.TrimPrefix(record[0], "\ufeff") == r.header[0] && slices.Equal(record[1:], r.header[1:]) {
		return errors.New("the row repeats the header; pass concatenated files separately")
	}
	for column, index := range r.indexes {
		r.buffers[column] = append(r.buffers[column][:0], record[index]...)
	}
	copy(fields, r.buffers)
	copy(isHex, r.isHex)
	return nil
}

// quotedReturnKeeper doubles the CR of each CRLF inside quotes, since encoding/csv removes one. It also bounds a record.
type quotedReturnKeeper struct {
	input              *bufio.Reader
	pending, buffer    []byte
	isQuoted, isReturn bool
	recordSize         int
}

func (k *quotedReturnKeeper) Read(output []byte) (int, error) {
	if len(k.pending) == 0 {
		line, err := k.input.ReadSlice('\n')
		if len(line) == 0 {
			return 0, err
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) && !errors.Is(err, io.EOF) {
			return 0, err
		} else if k.recordSize += len(line); k.recordSize > maxRecordSize {
			return 0, fmt.Errorf("the row exceeds %d bytes, or has an unclosed quote", maxRecordSize)
		}
		endsWithCRLF := bytes.HasSuffix(line, []byte("\r\n")) || k.isReturn && string(line) == "\n"
		k.isQuoted, k.isReturn = k.isQuoted != (bytes.Count(line, []byte(`"`))%2 == 1), line[len(line)-1] == '\r'
		if k.pending = line; k.isQuoted && endsWithCRLF {
			k.buffer = append(append(k.buffer[:0], line[:len(line)-1]...), "\r\n"...)
			k.pending = k.buffer
		}
	}
	count := copy(output, k.pending)
	k.pending = k.pending[count:]
	return count, nil
}
