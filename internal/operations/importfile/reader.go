// Package importfile reads the rows of an import from CSV, NEM12, JSON lines and Parquet files.
package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

const (
	bufferSize = 256 << 10
	// maxRecordSize admits the largest value with every byte escaped as \u00XX.
	maxRecordSize = 7 * kv.MaxValueSize
	// fileNameColumn is the name of the file, without its directory and extensions.
	fileNameColumn = "@file"
)

// NEM12 is the Australian market's format for interval readings. Only import reads it.
const NEM12 rowformat.Format = "nem12"

// Options says how files become rows.
type Options struct {
	Format rowformat.Format
	// The templates default to the columns key and value.
	KeyTemplate, ValueTemplate string
	// Prefix is required of every key.
	Prefix []byte
	// TemporaryDirectory takes the copy of a Parquet file that has no random access, and the rows of repeated hours.
	TemporaryDirectory string
	// TimeZone is that of the times without an offset, or nil.
	TimeZone *time.Location
	// RepeatedHour applies to the local times with two instants that the order of a file's rows does not decide.
	RepeatedHour rowtemplate.Occurrence
	// Encoding, unless it is nil, is that of a text without a byte-order mark.
	Encoding encoding.Encoding
	CSV      CSVOptions
}

// Parser is thread-safe.
type Parser struct {
	options     Options
	templates   *rowtemplate.Set
	key, value  *rowtemplate.Template
	fileColumns []fileColumn
	// hasUnconvertedTime is set once a row has had a time with neither an offset nor a zone.
	hasUnconvertedTime atomic.Bool
	// hasConvertedDate is set once a row has had a date without a time of day converted to UTC.
	hasConvertedDate atomic.Bool
}

func (o Options) hasTemplate() bool { return o.KeyTemplate != "" || o.ValueTemplate != "" }

func (o Options) validate() error {
	switch {
	case o.Format != NEM12 && (rowformat.Options{Format: o.Format}).Validate() != nil:
		return fmt.Errorf("the format is %.40q, expected parquet, csv, jsonl or nem12", o.Format)
	case o.Format != rowformat.CSV && !o.CSV.isZero():
		return fmt.Errorf("the options for the header, footer, delimiter and columns need the format csv, not %s", o.Format)
	case o.Format == rowformat.Parquet && o.Encoding != nil:
		return errors.New("a Parquet file has no encoding")
	case o.RepeatedHour != rowtemplate.OccurrenceUnknown && o.TimeZone == nil:
		return errors.New("--repeated-hour needs --time-zone")
	}
	return nil
}

// NewParser checks the options.
func NewParser(options Options) (*Parser, error) {
	externalColumns := []string{fileNameColumn}
	if options.CSV.FirstInterval > 0 {
		externalColumns = append(externalColumns, intervalHeadingColumn, intervalNumberColumn, intervalValueColumn)
	}
	p := &Parser{options: options}
	p.templates = rowtemplate.NewSet(rowtemplate.Options{
		ExternalColumns: externalColumns, RequiresStrings: !options.hasTemplate(),
		TimeZone: options.TimeZone, ReportsRepeatedTimes: true,
	})
	var keyErr, valueErr error
	p.key, keyErr = p.parseTemplate(cmp.Or(options.KeyTemplate, "{{key}}"))
	p.value, valueErr = p.parseTemplate(cmp.Or(options.ValueTemplate, "{{value}}"))
	if err := cmp.Or(options.validate(), keyErr, valueErr); err != nil {
		return nil, err
	}
	if options.KeyTemplate != "" {
		p.key.RefuseBlanks()
	}
	for index, name := range p.templates.GetColumns() {
		if !slices.Contains(externalColumns, name) {
			p.fileColumns = append(p.fileColumns, parseFileColumn(name, index))
		}
	}
	usesZone := options.Format == NEM12 || p.key.HasTimeFilter() || p.value.HasTimeFilter()
	if p.mayChangeClocks() && !usesZone {
		return nil, errors.New("--time-zone converts only the columns with the filter `time`, and the templates have none")
	}
	return p, nil
}

func (p *Parser) parseTemplate(text string) (*rowtemplate.Template, error) {
	template, err := p.templates.ParseTemplate(text)
	if err == nil && len(template.GetColumns()) == 0 {
		return nil, fmt.Errorf("template %.200q names no column, expected placeholders such as {{meter}}", text)
	}
	return template, err
}

// mayChangeClocks reports whether the options name a place as the zone, and not UTC or an offset.
func (p *Parser) mayChangeClocks() bool {
	return p.options.TimeZone != nil && strings.Contains(p.options.TimeZone.String(), "/")
}

// mayHaveLocalKeys reports whether the key template may have copied a time of a clock that goes back.
func (p *Parser) mayHaveLocalKeys() bool {
	switch {
	case p.options.KeyTemplate == "" || p.options.Format == NEM12:
		return false
	case p.key.HasTimeFilter():
		return p.hasUnconvertedTime.Load()
	default:
		return p.options.TimeZone == nil || p.mayChangeClocks()
	}
}

// mayHaveLocalClocks reports whether the key template may have copied such a time of day after a converted date.
func (p *Parser) mayHaveLocalClocks() bool {
	return p.mayChangeClocks() && p.key.HasTimeFilter() && p.hasConvertedDate.Load()
}

// FormatPosition returns "line N" or "row N".
func (p *Parser) FormatPosition(position int64) string {
	if p.options.Format == rowformat.Parquet {
		return fmt.Sprint("row ", position)
	}
	return fmt.Sprint("line ", position)
}

// recordReader reads the parser's columns from one file.
type recordReader interface {
	// readRecord sets the fields of record, which are valid until the next call. It returns io.EOF after the last
	// record. It may be called again after errSkipped or a rowError.
	readRecord(record *rowtemplate.Record) error
	// getPosition returns the line or row number of the last record or error.
	getPosition() int64
	// getText returns that line, if the format has lines.
	getText() []byte
}

// errSkipped stands for a part of a table that has no reading, such as a footer.
var errSkipped = errors.New("the line or field is skipped")

// rowError concerns one row, and leaves no doubt where the next one starts.
type rowError struct{ error }

func newRowError(format string, arguments ...any) error {
	return rowError{fmt.Errorf(format, arguments...)}
}

// RowHandler receives the rows of one file. Positions are line or row numbers. An error ends the reading.
type RowHandler struct {
	AddRow func(key, value []byte, position int64) error
	// RejectRow receives an invalid row, with a cause that names its position. If it is nil, that cause is the error.
	RejectRow func(position int64, text []byte, cause error) error
	// NeedsOrder keeps the rows of repeated hours at their positions, at the cost of a temporary copy of all later rows.
	NeedsOrder bool
}

// ReadRows passes each row of a file to handler: in order, except that those in and near repeated hours may come last.
// skippedCount counts the repeated headers, comments, footer lines and blank intervals.
func (p *Parser) ReadRows(name string, input io.Reader, handler RowHandler) (skippedCount int64, _ error) {
	file, _ := input.(*os.File)
	content := &failureKeeper{input: input}
	records, release, err := p.openRecords(name, file, content)
	defer release()
	if err != nil {
		return 0, cmp.Or(content.failure, err)
	}
	reader := &fileReader{rowBuilder: p.newRowBuilder(name), handler: handler}
	defer reader.repeatedRows.close()
	defer reader.orderedRows.close()
	for {
		switch err := records.readRecord(reader.record); {
		case err == io.EOF && content.failure != nil: //nolint:errorlint // A wrapped one is a truncation.
			return 0, content.failure
		case err == io.EOF: //nolint:errorlint // As above.
			return skippedCount, reader.resolveRepeatedRows()
		case err == errSkipped: //nolint:errorlint // It is never wrapped.
			skippedCount++
		default:
			if err := reader.handleRecord(records, err); err != nil {
				return 0, err
			}
		}
	}
}

// fileReader turns the records of one file into rows.
type fileReader struct {
	*rowBuilder
	handler                   RowHandler
	recordCount               uint64
	repeatedRows, orderedRows rowStore
	entryKey                  []byte
}

func (r *fileReader) handleRecord(records recordReader, readErr error) error {
	if readErr != nil {
		if _, isRowError := errors.AsType[rowError](readErr); !isRowError {
			return fmt.Errorf("%s: %w", r.parser.FormatPosition(records.getPosition()), readErr)
		}
		return r.rejectRow(records.getPosition(), records.getText(), readErr)
	}
	r.recordCount++
	r.record.ClearRepeatedTimes()
	err := r.buildRow()
	switch {
	case r.record.GetRepeatedTimes() != nil:
		// An invalid value must not take its row out of the order that decides the others.
		return r.deferRow(records.getPosition(), records.getText())
	case err != nil:
		return r.rejectRow(records.getPosition(), records.getText(), err)
	case r.record.HasUnconvertedTime() && !r.parser.hasUnconvertedTime.Load():
		r.parser.hasUnconvertedTime.Store(true)
	case r.record.HasConvertedDate() && !r.parser.hasConvertedDate.Load():
		r.parser.hasConvertedDate.Store(true)
	}
	return r.addRow(r.recordCount, records.getPosition())
}

func (r *fileReader) rejectRow(position int64, text []byte, cause error) error {
	cause = fmt.Errorf("%s: %w", r.parser.FormatPosition(position), cause)
	if r.handler.RejectRow == nil {
		return cause
	}
	return r.handler.RejectRow(position, text, cause)
}

// rowBuilder holds the last row of one file.
type rowBuilder struct {
	parser     *Parser
	record     *rowtemplate.Record
	key, value []byte
}

func (p *Parser) newRowBuilder(fileName string) *rowBuilder {
	b := &rowBuilder{parser: p, record: p.templates.NewRecord()}
	baseName := strings.TrimSuffix(path.Base(fileName), ".gz")
	b.record.SetField(p.templates.FindColumn(fileNameColumn), []byte(strings.TrimSuffix(baseName, path.Ext(baseName))))
	return b
}

// buildRow fails unless the record makes a valid row.
func (b *rowBuilder) buildRow() (err error) {
	if b.key, err = b.parser.key.AppendText(b.key[:0], b.record); err != nil {
		return err
	}
	if b.value, err = b.parser.value.AppendText(b.value[:0], b.record); err != nil {
		return err
	}
	return importapi.CheckRow(b.parser.options.Prefix, b.key, b.value)
}
