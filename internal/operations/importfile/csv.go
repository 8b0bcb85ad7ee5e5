package importfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

// maxHeaderLine bounds the title lines above the header.
const maxHeaderLine = 50

// remarkPattern matches a comment, and the line with which Excel is told the delimiter.
var remarkPattern = regexp.MustCompile(`^(# |"?sep=."?\s*$)`)

type csvReader struct {
	lines   *lineReader
	parser  csvParser
	indexes []int
	isHex   []bool
	header  []string
	// names holds the header's fields after foldName.
	names  map[string]bool
	folded []byte
	// refusesHeader is set if a row that equals the header is an error.
	refusesHeader bool
	line          int
}

// newCSVReader takes the first line that has all columns as the header, and its delimiter as the file's.
func newCSVReader(text *bufio.Reader, columns []string, hasTemplate bool, builder *rowBuilder) (*csvReader, error) {
	// An export can hold the key "key" with the value "value".
	r := &csvReader{lines: &lineReader{input: text}, refusesHeader: hasTemplate}
	var titles [][]byte
	var firstErr error
	for lineNumber := 1; lineNumber <= maxHeaderLine; lineNumber++ {
		line, err := r.lines.readLine()
		if bytes.ContainsRune(trimLineEnding(line), '\r') {
			return nil, fmt.Errorf("line %d has %w", lineNumber, errBareReturn)
		} else if isAtEnd := err == io.EOF; isAtEnd && lineNumber == 1 { //nolint:errorlint // A wrapped one is a failure of the input.
			return nil, fmt.Errorf("the file is empty, expected a header with the columns %q", columns)
		} else if isAtEnd {
			break
		} else if err != nil {
			return nil, fmt.Errorf("line %d, in search of the header: %w", lineNumber, err)
		} else if len(line) > bufferSize {
			return nil, fmt.Errorf("line %d has more than %d bytes, expected a header with the columns %q", lineNumber, bufferSize, columns)
		}
		for _, delimiter := range []byte(",;\t|") {
			if err := r.parseHeader(line, delimiter, columns); err == nil {
				return r, r.checkTitles(titles, builder)
			} else if errors.Is(err, errAmbiguous) {
				return nil, fmt.Errorf("line %d: %w", lineNumber, err)
			} else if firstErr == nil && len(r.header) > 1 {
				firstErr = fmt.Errorf("in line %d, %w", lineNumber, err)
			}
		}
		titles = append(titles, slices.Clone(line))
	}
	return nil, errors.Join(fmt.Errorf("none of the first %d lines is a header with the columns %q", maxHeaderLine, columns), firstErr)
}

// parseHeader also finds the padding. Spaces are padding only if the header has one after every delimiter within the line.
func (r *csvReader) parseHeader(line []byte, delimiter byte, columns []string) (err error) {
	r.header, r.names, r.parser = nil, map[string]bool{}, csvParser{delimiter: delimiter, skipsSpaces: true}
	if err := r.parser.parseRecord(line, newLineSource(nil)); err != nil {
		return err
	}
	for _, field := range r.parser.fields {
		r.header, r.names[string(foldName(&r.folded, field))] = append(r.header, string(field)), true
	}
	delimiterCount := len(r.header) - 1
	if bytes.HasSuffix(trimLineEnding(line), []byte{delimiter}) {
		delimiterCount--
	}
	r.parser.skipsSpaces = delimiter != '\t' && delimiterCount > 0 && r.parser.paddedCount == delimiterCount
	r.indexes, r.isHex, err = findColumns(r.header, columns)
	return err
}

func newLineSource(lines [][]byte) func() ([]byte, error) {
	return func() (line []byte, _ error) {
		if len(lines) == 0 {
			return nil, io.EOF
		}
		line, lines = lines[0], lines[1:]
		return line, nil
	}
}

// checkTitles fails if a line above the header starts a valid row, as after a file is sorted.
func (r *csvReader) checkTitles(titles [][]byte, builder *rowBuilder) error {
	for index, line := range titles {
		if r.parser.parseRecord(line, newLineSource(titles[index+1:])) != nil || r.isBlank() || len(r.parser.fields) != len(r.header) || remarkPattern.Match(line) {
			continue
		}
		if r.selectFields(builder.record) == nil && builder.buildRow() == nil {
			return fmt.Errorf("line %d: %.60q is a valid row above the header in line %d; move the header to the top, or delete the line if it is a title",
				index+1, trimLineEnding(line), len(titles)+1)
		}
	}
	return nil
}

func (r *csvReader) getPosition() int64 { return int64(r.line) }

func (r *csvReader) isBlank() bool {
	record := r.parser.fields
	return !slices.ContainsFunc(record, func(field []byte) bool { return len(field) > 0 }) || len(record) == 1 && len(r.header) > 1 && len(bytes.TrimSpace(record[0])) == 0
}

// isHeader reports whether the record has only the header's names, in any order and letter case.
func (r *csvReader) isHeader() bool {
	for _, field := range r.parser.fields {
		if !r.names[string(foldName(&r.folded, field))] {
			return false
		}
	}
	return true
}

// foldName returns name in lower case, in buffer. Concatenated files have a byte-order mark on later lines too, before any quote.
func foldName(buffer *[]byte, name []byte) []byte {
	*buffer = (*buffer)[:0]
	for _, character := range string(bytes.Trim(bytes.TrimPrefix(name, []byte("\ufeff")), `" `)) {
		*buffer = utf8.AppendRune(*buffer, unicode.ToLower(character))
	}
	return *buffer
}

func (r *csvReader) selectFields(record *rowtemplate.Record) error {
	for column, index := range r.indexes {
		if err := record.SetEncodedField(column, r.parser.fields[index], r.isHex[column]); err != nil {
			return err
		}
	}
	return nil
}

func (r *csvReader) readRecord(output *rowtemplate.Record) error {
	for isBlank := true; isBlank; isBlank = r.isBlank() {
		line, err := r.lines.readLine()
		if r.line = r.lines.lineCount; err == nil {
			err = r.parser.parseRecord(line, r.lines.readLine)
		}
		if err != nil {
			return err
		}
	}
	if record := r.parser.fields; len(record) > len(r.header) {
		return fmt.Errorf("the row has %d fields, and the header %d; a field with a %q needs quotes", len(record), len(r.header), r.parser.delimiter)
	} else if len(record) < len(r.header) {
		return fmt.Errorf("the row %.60q has only %d of the header's %d fields", bytes.Join(record, []byte{r.parser.delimiter}), len(record), len(r.header))
	} else if r.refusesHeader && r.isHeader() {
		return errors.New("the row repeats the header; pass concatenated files separately")
	}
	return r.selectFields(output)
}
