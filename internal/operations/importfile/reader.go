// Package importfile reads the rows of an import from CSV, JSON lines and Parquet files.
package importfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

const (
	bufferSize = 256 << 10
	// maxRecordSize admits the largest value with every byte escaped as \u00XX.
	maxRecordSize = 7 * kv.MaxValueSize
	parquetMagic  = "PAR1"
)

// Options says how files become rows.
type Options struct {
	Format rowformat.Format
	// The templates default to the columns key and value.
	KeyTemplate, ValueTemplate string
	// Prefix is required of every key.
	Prefix []byte
	// TemporaryDirectory takes the copy of a Parquet file that has no random access.
	TemporaryDirectory string
}

// Parser is immutable.
type Parser struct {
	options    Options
	columns    []string
	templates  *rowtemplate.Set
	key, value *rowtemplate.Template
}

// NewParser checks the options.
func NewParser(options Options) (*Parser, error) {
	p := &Parser{options: options}
	p.templates = rowtemplate.NewSet(rowtemplate.Options{RequiresStrings: options.KeyTemplate == "" && options.ValueTemplate == ""})
	var keyErr, valueErr error
	p.key, keyErr = p.parseTemplate(cmp.Or(options.KeyTemplate, "{{key}}"))
	p.value, valueErr = p.parseTemplate(cmp.Or(options.ValueTemplate, "{{value}}"))
	p.columns = p.templates.GetColumns()
	return p, cmp.Or(rowformat.Options{Format: options.Format}.Validate(), keyErr, valueErr)
}

func (p *Parser) parseTemplate(text string) (*rowtemplate.Template, error) {
	template, err := p.templates.ParseTemplate(text)
	if err == nil && len(template.GetColumns()) == 0 {
		return nil, fmt.Errorf("template %.200q names no column, expected placeholders such as {{meter}}", text)
	}
	return template, err
}

// recordReader reads the parser's columns from one file.
type recordReader interface {
	// readRecord sets the fields of record, which are valid until the next call. It returns io.EOF after the last record.
	readRecord(record *rowtemplate.Record) error
	// getPosition returns the line or row number of the last record or error.
	getPosition() int64
}

// ReadRows calls visit with each valid row and its line or row number. An error names that position.
func (p *Parser) ReadRows(input io.Reader, visit func(key, value []byte, position int64) error) error {
	file, _ := input.(*os.File)
	content := &failureKeeper{input: input}
	records, release, err := p.openRecords(file, content)
	defer release()
	if err != nil {
		return cmp.Or(content.failure, err)
	}
	builder := p.newRowBuilder()
	for {
		err := records.readRecord(builder.record)
		if err == io.EOF { //nolint:errorlint // A wrapped one is a truncation.
			return content.failure
		}
		if err == nil {
			err = builder.buildRow()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.FormatPosition(records.getPosition()), err)
		}
		if err := visit(builder.key, builder.value, records.getPosition()); err != nil {
			return err
		}
	}
}

// FormatPosition returns "line N" or "row N".
func (p *Parser) FormatPosition(position int64) string {
	if p.options.Format == rowformat.Parquet {
		return fmt.Sprint("row ", position)
	}
	return fmt.Sprint("line ", position)
}

// rowBuilder holds the last row of one file.
type rowBuilder struct {
	parser     *Parser
	record     *rowtemplate.Record
	key, value []byte
}

func (p *Parser) newRowBuilder() *rowBuilder {
	return &rowBuilder{parser: p, record: p.templates.NewRecord()}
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

// openRecords returns a release function also with an error. file is nil, or the source of input.
func (p *Parser) openRecords(file *os.File, input *failureKeeper) (_ recordReader, release func(), err error) {
	buffered, release := bufio.NewReaderSize(input, bufferSize), func() {}
	if start, _ := buffered.Peek(2); string(start) == "\x1f\x8b" {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, release, err
		}
		file, buffered = nil, bufio.NewReaderSize(&failureKeeper{input: decompressed}, bufferSize)
	}
	start, err := buffered.Peek(len(parquetMagic))
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped one is a truncation.
		return nil, release, err
	}
	if isParquet := string(start) == parquetMagic; isParquet != (p.options.Format == rowformat.Parquet) {
		return nil, release, fmt.Errorf("the format is %s, but the file starts with %q; Parquet, and only it, starts with %q", p.options.Format, start, parquetMagic)
	} else if isParquet {
		return p.openParquet(file, buffered)
	}
	decoder := unicode.BOMOverride(transform.Nop)
	if bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")) {
		decoder = transform.Chain(decoder, replacementRefuser{})
	}
	text := bufio.NewReaderSize(transform.NewReader(buffered, decoder), bufferSize)
	hasTemplate := p.options.ValueTemplate != "" || p.options.KeyTemplate != ""
	if p.options.Format == rowformat.JSONLines {
		return &jsonReader{lines: lineReader{input: text}}, release, nil
	}
	records, err := newCSVReader(text, p.columns, hasTemplate, p.newRowBuilder())
	return records, release, err
}

// replacementRefuser fails at the U+FFFD that a decoder has put for invalid UTF-16.
type replacementRefuser struct{ transform.NopResetter }

func (replacementRefuser) Transform(output, input []byte, isAtEOF bool) (_, _ int, _ error) {
	valid, _, isFound := bytes.Cut(input, []byte("\ufffd"))
	outputCount, inputCount, err := transform.Nop.Transform(output, valid, isAtEOF)
	if err == nil && isFound {
		err = errors.New("the UTF-16 text is truncated or invalid")
	}
	return outputCount, inputCount, err
}

// errAmbiguous marks a header that is found, but has a column twice.
var errAmbiguous = errors.New("the columns are ambiguous")

// findColumns returns the index of each of columns in names.
func findColumns(names, columns []string) (indexes []int, isHex []bool, _ error) {
	var ambiguity error
	for _, column := range columns {
		found, isFoundHex := -1, false
		for index, name := range names {
			if isMatch, isNameHex := rowtemplate.MatchColumn([]byte(name), column); isMatch && found >= 0 {
				ambiguity = fmt.Errorf("%w: both %q and %q supply %q", errAmbiguous, names[found], name, column)
			} else if isMatch {
				found, isFoundHex = index, isNameHex
			}
		}
		if found < 0 {
			return nil, nil, fmt.Errorf("the columns %.60q lack %q", names[:min(len(names), 20)], column)
		}
		indexes, isHex = append(indexes, found), append(isHex, isFoundHex)
	}
	return indexes, isHex, ambiguity
}
