package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"
)

// maxHeaderLine bounds the title lines above the header.
const maxHeaderLine = 50

// remarkPattern matches a comment, and the line with which Excel is told the delimiter.
var remarkPattern = regexp.MustCompile(`^(# |"?sep=."?\s*$)`)

// numberStartPattern matches the start of a number or a date.
var numberStartPattern = regexp.MustCompile(`^\s*[-+]?[.,]?\d`)

var errNoFirstLine = errors.New("the file has no further line")

// readEarlyLine returns a copy of a line that may be the header.
func (r *csvReader) readEarlyLine() ([]byte, error) {
	line, err := r.lines.readLine()
	switch lineNumber := r.lines.lineCount; {
	case lineNumber == 1 && bytes.IndexByte(line[:min(len(line), 2)], 0) >= 0:
		return nil, errors.New("the file starts with a zero byte; for UTF-16 without a byte-order mark, add --encoding utf-16le or utf-16be")
	case bytes.ContainsRune(trimLineEnding(line), '\r'):
		return nil, fmt.Errorf("line %d has %w", lineNumber, errBareReturn)
	case err == io.EOF: //nolint:errorlint // A wrapped one is a failure of the input.
		r.lines.lineCount--
		return nil, errNoFirstLine
	case err != nil:
		return nil, fmt.Errorf("line %d, in search of the header: %w", lineNumber, err)
	case len(line) > bufferSize:
		return nil, fmt.Errorf("line %d has more than %d bytes, expected a header with the columns %q", lineNumber, bufferSize, r.columns)
	}
	return slices.Clone(line), nil
}

// readHeader leaves the reader at the first row.
func (r *csvReader) readHeader() error {
	for range r.options.SkippedLineCount {
		if _, err := r.readEarlyLine(); err != nil {
			return fmt.Errorf("--skip-lines is %d: %w", r.options.SkippedLineCount, err)
		}
	}
	nameIndex := slices.IndexFunc(r.columns, func(column fileColumn) bool { return !column.isPosition() })
	switch {
	case r.options.HasNoHeader && nameIndex >= 0:
		return fmt.Errorf("with --no-header, a template names columns by position, as {{#1}}, and not as %q", r.columns[nameIndex])
	case r.options.HasNoHeader && r.intervals.headingIndex >= 0:
		return fmt.Errorf("with --no-header, there is no %s", intervalHeadingColumn)
	case nameIndex >= 0:
		return r.findNamedHeader()
	default:
		return r.findFirstRow()
	}
}

func (r *csvReader) listDelimiters(candidates string) []byte {
	if r.options.Delimiter != 0 {
		return []byte{r.options.Delimiter}
	}
	return []byte(candidates)
}

// findNamedHeader takes the first line that has all columns as the header, and its delimiter as the file's.
func (r *csvReader) findNamedHeader() error {
	var titles [][]byte
	// The line with the most fields is the likeliest header.
	var likeliestErr error
	maxFieldCount := 1
	for range maxHeaderLine {
		line, err := r.readEarlyLine()
		if errors.Is(err, errNoFirstLine) && len(titles) == 0 {
			return fmt.Errorf("the file is empty, expected a header with the columns %q", r.columns)
		} else if errors.Is(err, errNoFirstLine) {
			break
		} else if err != nil {
			return err
		}
		for _, delimiter := range r.listDelimiters(",;\t|") {
			switch err := r.parseHeader(line, delimiter); {
			case err == nil:
				return r.checkTitles(titles)
			case errors.Is(err, errAmbiguous):
				return fmt.Errorf("line %d: %w", r.lines.lineCount, err)
			case len(r.header) > maxFieldCount:
				maxFieldCount = len(r.header)
				likeliestErr = fmt.Errorf("in line %d, %w%s", r.lines.lineCount, err, adviseOnHeader(line))
			}
		}
		titles = append(titles, line)
	}
	return errors.Join(fmt.Errorf("none of the first %d lines is a header with the columns %q", maxHeaderLine, r.columns), likeliestErr)
}

func adviseOnHeader(line []byte) string {
	if !utf8.Valid(line) {
		return "; the line is not UTF-8, so name its encoding, as in --encoding windows-1252"
	}
	return "; a template can also name a column by its position, as {{#1}}"
}

// parseHeader also finds the padding. Spaces are padding only if the header has one after every delimiter within the line.
func (r *csvReader) parseHeader(line []byte, delimiter byte) (err error) {
	r.header = nil
	r.parser = csvParser{delimiter: delimiter, skipsSpaces: true}
	if err := r.parser.parseRecord(line, newLineSource(nil)); err != nil {
		return err
	}
	for _, field := range r.parser.fields {
		r.header = append(r.header, string(field))
	}
	delimiterCount := len(r.header) - 1
	if bytes.HasSuffix(trimLineEnding(line), []byte{delimiter}) {
		delimiterCount--
	}
	isPadded := delimiter != '\t' && delimiterCount > 0 && r.parser.paddedCount == delimiterCount
	r.parser.skipsSpaces = isPadded || delimiter == ' '
	r.sources, err = findColumns(r.header, r.columns)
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
func (r *csvReader) checkTitles(titles [][]byte) error {
	for index, line := range titles {
		err := r.parser.parseRecord(line, newLineSource(titles[index+1:]))
		if err != nil || r.isBlank() || len(r.parser.fields) != len(r.header) || remarkPattern.Match(line) {
			continue
		}
		if r.isValidRow() {
			return fmt.Errorf("line %d: %.60q is a valid row above the header in line %d; move the header to the top, "+
				"or add --skip-lines if it is a title", r.options.SkippedLineCount+index+1, trimLineEnding(line), r.lines.lineCount)
		}
	}
	return nil
}

// readContentLine skips blank lines and remarks. It also returns all lines that it has read.
func (r *csvReader) readContentLine() (line []byte, lines [][]byte, err error) {
	for range maxHeaderLine {
		line, err = r.readEarlyLine()
		if err != nil {
			return nil, lines, err
		}
		lines = append(lines, line)
		if len(bytes.Trim(line, ",;| \t\r\n")) > 0 && !remarkPattern.Match(line) {
			return line, lines, nil
		}
	}
	return nil, lines, fmt.Errorf("%d lines up to line %d are blank or comments; add --skip-lines", maxHeaderLine, r.lines.lineCount)
}

// findFirstRow is for templates with only positions, whose files may lack a header.
func (r *csvReader) findFirstRow() error {
	first, _, err := r.readContentLine()
	if errors.Is(err, errNoFirstLine) {
		return fmt.Errorf("the file is empty, expected rows with the columns %q", r.columns)
	} else if err != nil {
		return err
	}
	// A comma is the last choice, since the numbers between other delimiters may have one.
	for _, delimiter := range r.listDelimiters("\t;|,") {
		if err = r.parseHeader(first, delimiter); err == nil && len(r.header) > 1 {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("line %d: %w; --skip-lines skips the lines above the table", r.lines.lineCount, err)
	}
	isHeader := r.intervals.headingIndex >= 0
	if !isHeader && !r.options.HasNoHeader {
		isHeader, err = r.judgeFirstLine()
	}
	if !isHeader {
		r.lines.returnLines(first)
		r.isHeaderless = true
	}
	return err
}

// markNumbers says which of the selected fields start as numbers or dates do.
func (r *csvReader) markNumbers() (marks []bool) {
	for _, source := range r.sources {
		marks = append(marks, numberStartPattern.Match(r.getField(source.fieldIndex)))
	}
	return marks
}

// judgeFirstLine compares the parsed first line with the second. It fails unless their numbers leave no doubt.
func (r *csvReader) judgeFirstLine() (isHeader bool, _ error) {
	lineNumber, firstMarks := r.lines.lineCount, r.markNumbers()
	hasNumber := slices.ContainsFunc(r.parser.fields, numberStartPattern.Match)
	// A row may have digits only inside its fields, as in a meter's name or after the name of a month.
	hasDigit := bytes.ContainsAny(r.parser.content, "0123456789")
	mayBeRow := hasNumber || (hasDigit && r.isValidRow())
	second, lines, err := r.readContentLine()
	r.lines.returnLines(lines...)
	secondMarks := firstMarks
	if err == nil && r.parser.parseRecord(second, newLineSource(nil)) == nil {
		secondMarks = r.markNumbers()
	} else if err != nil && !errors.Is(err, errNoFirstLine) {
		return false, err
	}
	switch {
	case !mayBeRow && slices.Contains(secondMarks, true):
		return true, nil
	case slices.Contains(firstMarks, true) && slices.Equal(firstMarks, secondMarks):
		return false, nil
	}
	return false, fmt.Errorf("line %d may be a header or a row; add --no-header, and --skip-lines %d if it is a header", lineNumber, lineNumber)
}

// foldName returns name in lower case, in buffer. Concatenated files have a byte-order mark on later lines too, before any quote.
func foldName(buffer *[]byte, name []byte) []byte {
	*buffer = (*buffer)[:0]
	for _, character := range string(bytes.Trim(bytes.TrimPrefix(name, []byte("\ufeff")), `" `)) {
		*buffer = utf8.AppendRune(*buffer, unicode.ToLower(character))
	}
	return *buffer
}

// compareWithHeader reports whether the record has only the header's names, in any letter case, and whether in their order.
func (r *csvReader) compareWithHeader() (isHeader, hasSameOrder bool) {
	if r.nameSet == nil {
		return false, false
	}
	hasSameOrder = true
	for index, field := range r.parser.fields {
		name := foldName(&r.folded, field)
		if !r.nameSet[string(name)] {
			return false, false
		}
		hasSameOrder = hasSameOrder && index < len(r.foldedNames) && r.foldedNames[index] == string(name)
	}
	return true, hasSameOrder
}
