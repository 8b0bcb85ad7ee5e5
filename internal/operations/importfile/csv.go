package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

// The columns of a row that is made from one of a line's intervals.
const (
	intervalHeadingColumn = "@heading"
	intervalNumberColumn  = "@number"
	intervalValueColumn   = "@value"
)

// CSVOptions describes the shape of a table. The zero value finds the header and the delimiter.
type CSVOptions struct {
	Delimiter        byte
	SkippedLineCount int
	HasNoHeader      bool
	// AllowsShortRows takes the fields that a row omits at its end as empty.
	AllowsShortRows bool
	// Footers are the starts of lines that end the table.
	Footers []string
	// FirstInterval and LastInterval, unless they are zero, are the positions of the columns that each make a row.
	FirstInterval, LastInterval int
}

func (o CSVOptions) isZero() bool {
	hasHeaderOption := o.SkippedLineCount > 0 || o.HasNoHeader
	return o.Delimiter == 0 && !hasHeaderOption && !o.AllowsShortRows && len(o.Footers) == 0 && o.FirstInterval == 0
}

type csvReader struct {
	options CSVOptions
	columns []fileColumn
	lines   *lineReader
	parser  csvParser
	sources []columnSource
	// header holds the fields of the first row if isHeaderless is set.
	header       []string
	isHeaderless bool
	// foldedNames and nameSet hold the header's fields after foldName. They are empty if no row can be a header.
	foldedNames []string
	nameSet     map[string]bool
	folded      []byte
	// minFieldCount omits the unnamed fields at the header's end.
	minFieldCount int
	intervals     intervalCursor
	// probe builds the rows of titles and footers, which must be invalid.
	probe *rowBuilder
	// footerLine is zero before the footer.
	line, footerLine int
	// text is the record's only line, or nil.
	text []byte
}

// intervalCursor steps through the interval columns of one line.
type intervalCursor struct {
	// These are indexes of the templates' columns, or -1.
	headingIndex, numberIndex, valueIndex int
	// position is that of the next interval, or zero.
	position        int
	heading, number []byte
}

func (p *Parser) newCSVReader(fileName string, lines *lineReader) (*csvReader, error) {
	r := &csvReader{options: p.options.CSV, columns: p.fileColumns, lines: lines, probe: p.newRowBuilder(fileName)}
	r.intervals.headingIndex = -1
	if r.options.FirstInterval > 0 {
		r.intervals.headingIndex = p.templates.FindColumn(intervalHeadingColumn)
		r.intervals.numberIndex = p.templates.FindColumn(intervalNumberColumn)
		r.intervals.valueIndex = p.templates.FindColumn(intervalValueColumn)
	}
	if err := r.readHeader(); err != nil {
		return nil, err
	}
	if r.options.LastInterval > len(r.header) {
		return nil, fmt.Errorf("--interval-columns ends at %d, and the table has %d columns", r.options.LastInterval, len(r.header))
	}
	r.minFieldCount = len(r.header)
	for !r.isHeaderless && r.minFieldCount > 1 && r.header[r.minFieldCount-1] == "" {
		r.minFieldCount--
	}
	// An export can hold the key "key" with the value "value".
	if p.options.hasTemplate() && !r.isHeaderless {
		r.nameSet = map[string]bool{}
		for _, name := range r.header {
			folded := string(foldName(&r.folded, []byte(name)))
			r.foldedNames = append(r.foldedNames, folded)
			r.nameSet[folded] = true
		}
	}
	return r, nil
}

func (r *csvReader) getPosition() int64 { return int64(r.line) }

func (r *csvReader) getText() []byte {
	if r.text == nil {
		return bytes.Join(r.parser.fields, []byte{r.parser.delimiter})
	}
	return trimLineEnding(r.text)
}

func (r *csvReader) getField(fieldIndex int) []byte {
	return getOptionalField(r.parser.fields, fieldIndex)
}

func hasContent(field []byte) bool { return len(field) > 0 }

func (r *csvReader) isBlank() bool {
	record := r.parser.fields
	hasOnlySpaces := len(record) == 1 && len(r.header) > 1 && len(bytes.TrimSpace(record[0])) == 0
	return hasOnlySpaces || !slices.ContainsFunc(record, hasContent)
}

func (r *csvReader) selectFields(record *rowtemplate.Record) error {
	for _, source := range r.sources {
		if err := source.setField(record, r.getField(source.fieldIndex)); err != nil {
			return rowError{err}
		}
	}
	return nil
}

// isValidRow reports whether the parsed record makes a valid row, with its first interval if it has any.
func (r *csvReader) isValidRow() bool {
	if r.options.FirstInterval > 0 {
		r.selectInterval(r.probe.record, r.options.FirstInterval)
	}
	return r.selectFields(r.probe.record) == nil && r.probe.buildRow() == nil
}

func (r *csvReader) selectInterval(record *rowtemplate.Record, position int) {
	cursor := &r.intervals
	cursor.number = strconv.AppendInt(cursor.number[:0], int64(position-r.options.FirstInterval+1), 10)
	if position <= len(r.header) {
		cursor.heading = append(cursor.heading[:0], r.header[position-1]...)
	}
	record.SetField(cursor.headingIndex, cursor.heading)
	record.SetField(cursor.numberIndex, cursor.number)
	record.SetField(cursor.valueIndex, r.getField(position-1))
}

func (r *csvReader) readRecord(record *rowtemplate.Record) error {
	cursor := &r.intervals
	if cursor.position == 0 || cursor.position > r.options.LastInterval {
		if err := r.readRow(); err != nil {
			return err
		}
		cursor.position = r.options.FirstInterval
	}
	if position := cursor.position; position > 0 {
		cursor.position++
		if len(bytes.TrimSpace(r.getField(position-1))) == 0 {
			return errSkipped
		}
		r.selectInterval(record, position)
	}
	return r.selectFields(record)
}

// parseNextRecord skips blank lines.
func (r *csvReader) parseNextRecord() error {
	for {
		line, err := r.lines.readLine()
		r.line = r.lines.lineCount
		if err != nil {
			return err
		}
		if r.startsFooter(line) {
			r.footerLine = r.line
			return errSkipped
		}
		err = r.parser.parseRecord(line, r.lines.readLine)
		r.text = nil
		if r.lines.lineCount == r.line {
			r.text = line
		}
		// With an odd number of quotes, the next line may belong to this row.
		isQuoteError := errors.Is(err, errStrayQuote) || errors.Is(err, errPaddedQuote)
		if isQuoteError && r.text != nil && bytes.Count(line, []byte(`"`))%2 == 0 {
			return rowError{err}
		}
		if err != nil || !r.isBlank() {
			return err
		}
	}
}

func (r *csvReader) startsFooter(line []byte) bool {
	return slices.ContainsFunc(r.options.Footers, func(footer string) bool {
		return bytes.HasPrefix(line, []byte(footer)) || bytes.HasPrefix(bytes.TrimLeft(line, "\",;| \t"), []byte(footer))
	})
}

// readRow leaves a row of the table in r.parser.
func (r *csvReader) readRow() error {
	if err := r.parseNextRecord(); err != nil {
		return err
	}
	err := r.checkFieldCount()
	isHeader, hasSameOrder := r.compareWithHeader()
	switch {
	case r.footerLine > 0 && err == nil && r.isValidRow():
		return fmt.Errorf("%.60q is a valid row below the footer in line %d; import the tables separately, "+
			"or add another --footer for this line", r.getText(), r.footerLine)
	case r.footerLine > 0:
		return errSkipped
	case isHeader && hasSameOrder && err == nil:
		return errSkipped
	case isHeader && len(r.parser.fields) == len(r.header):
		return errors.New("the row repeats the header in another order; pass concatenated files separately")
	case err != nil && len(r.parser.fields) == 1 && remarkPattern.Match(r.text):
		return errSkipped
	}
	return err
}

// checkFieldCount accepts a row whose fields cannot have shifted against the header's.
func (r *csvReader) checkFieldCount() error {
	fields, delimiter := r.parser.fields, r.parser.delimiter
	if len(fields) == len(r.header) {
		return nil
	}
	reference := "header"
	if r.isHeaderless {
		reference = "first row"
	}
	hasEmptyRest := len(fields) >= r.minFieldCount && !slices.ContainsFunc(fields[r.minFieldCount:], hasContent)
	switch {
	case hasEmptyRest && (len(fields) == r.minFieldCount || delimiter != ',' || !mayHaveSplitNumber(fields)):
		return nil
	case len(fields) > r.minFieldCount:
		return newRowError("the row has %d fields, and the %s %d; a field with a %q needs quotes", len(fields), reference, r.minFieldCount, delimiter)
	case r.options.AllowsShortRows && (r.text == nil || bytes.HasSuffix(r.text, []byte("\n"))):
		return nil
	case r.options.AllowsShortRows:
		return newRowError("the last row, %.60q, lacks fields and a line ending, so the file may be truncated", r.getText())
	}
	return newRowError("the row %.60q has only %d of the %s's %d fields; --footer skips a footer, and --allow-short-rows "+
		"takes omitted fields as empty", r.getText(), len(fields), reference, r.minFieldCount)
}

// mayHaveSplitNumber reports whether two neighbours can be the parts of a number with an unquoted comma.
func mayHaveSplitNumber(fields [][]byte) bool {
	for index := 1; index < len(fields); index++ {
		if isInteger(fields[index-1]) && numberStartPattern.Match(fields[index]) && !bytes.ContainsAny(fields[index], "-/:") {
			return true
		}
	}
	return false
}

func isInteger(field []byte) bool {
	field = bytes.TrimLeft(field, " +-$")
	return len(field) > 0 && len(bytes.TrimLeft(field, "0123456789")) == 0
}
