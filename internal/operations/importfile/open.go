package importfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
)

// The first bytes of some formats.
const (
	gzipMagic     = "\x1f\x8b"
	parquetMagic  = "PAR1"
	zipMagic      = "PK\x03\x04"
	workbookMagic = "\xd0\xcf\x11\xe0"
)

// openRecords returns a release function also with an error. file is nil, or the source of input.
func (p *Parser) openRecords(name string, file *os.File, input *failureKeeper) (_ recordReader, release func(), err error) {
	buffered, release := bufio.NewReaderSize(input, bufferSize), func() {}
	if start, _ := buffered.Peek(len(gzipMagic)); string(start) == gzipMagic {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, release, err
		}
		file, buffered = nil, bufio.NewReaderSize(&failureKeeper{input: decompressed}, bufferSize)
	}
	start, err := buffered.Peek(len(parquetMagic))
	switch isParquet := string(start) == parquetMagic; {
	case err != nil && err != io.EOF: //nolint:errorlint // A wrapped one is a truncation.
		return nil, release, err
	case string(start) == zipMagic || string(start) == workbookMagic:
		return nil, release, errors.New("the file is a ZIP archive or a spreadsheet's workbook; unpack it, or save it as CSV")
	case isParquet != (p.options.Format == rowformat.Parquet):
		return nil, release, fmt.Errorf("the format is %s, but the file starts with %q; Parquet, and only it, starts with %q",
			p.options.Format, start, parquetMagic)
	case isParquet:
		return p.openParquet(file, buffered)
	}
	lines := newLineReader(&failureKeeper{input: transform.NewReader(buffered, p.newDecoder(start))})
	var records recordReader
	switch p.options.Format {
	case rowformat.JSONLines:
		records = &jsonReader{lines: lines}
	case NEM12:
		records, err = p.newNEM12Reader(&lines)
	default:
		records, err = p.newCSVReader(name, &lines)
	}
	return records, release, err
}

// newDecoder returns the conversion to UTF-8 of a text with the given start.
func (p *Parser) newDecoder(start []byte) transform.Transformer {
	switch {
	case p.options.Encoding != nil:
		return transform.Chain(unicode.BOMOverride(p.options.Encoding.NewDecoder()), replacementRefuser{textKind: "encoded"})
	case bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")):
		return transform.Chain(unicode.BOMOverride(transform.Nop), replacementRefuser{textKind: "UTF-16"})
	default:
		return unicode.BOMOverride(transform.Nop)
	}
}

// replacementRefuser fails at the U+FFFD that a decoder has put for invalid input.
type replacementRefuser struct {
	transform.NopResetter
	textKind string
}

func (r replacementRefuser) Transform(output, input []byte, isAtEOF bool) (_, _ int, _ error) {
	valid, _, isFound := bytes.Cut(input, []byte("\ufffd"))
	outputCount, inputCount, err := transform.Nop.Transform(output, valid, isAtEOF)
	if err == nil && isFound {
		err = fmt.Errorf("the %s text is truncated or invalid", r.textKind)
	}
	return outputCount, inputCount, err
}
