package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// maxFieldCount bounds the memory for a line of delimiters.
const maxFieldCount = 1 << 18

var (
	errBareReturn  = errors.New("a CR without an LF after it; convert the line endings to LF or CRLF")
	errPaddedQuote = errors.New("a space before its opening quote")
	errStrayQuote  = errors.New("extraneous or missing quote")
)

// csvParser splits records as in RFC 4180, except that a quote is data unless it starts a field. encoding/csv would
// refuse such a quote or join rows at it, and would turn a CRLF inside quotes into an LF.
type csvParser struct {
	delimiter byte
	// skipsSpaces is set if the spaces that start a field are padding.
	skipsSpaces bool
	// The fields of the last record alias content.
	fields  [][]byte
	content []byte
	// paddedCount of its delimiters had a space after them.
	paddedCount int
}

// parseRecord reads the record that starts with line. It calls readLine while a quoted field continues.
func (p *csvParser) parseRecord(line []byte, readLine func() ([]byte, error)) (err error) {
	p.fields, p.content, p.paddedCount = p.fields[:0], p.content[:0], 0
	for {
		start, index, unpadded := len(p.content), len(p.fields), bytes.TrimLeft(line, " ")
		if index > 0 && len(unpadded) < len(line) {
			p.paddedCount++
		}
		if p.skipsSpaces {
			line = unpadded
		}
		if isQuoted := len(unpadded) > 0 && unpadded[0] == '"'; isQuoted && len(unpadded) < len(line) {
			return fmt.Errorf("field %d has %w; remove the space, or quote the whole field", index+1, errPaddedQuote)
		} else if isQuoted {
			line, err = p.appendQuoted(line[1:], readLine)
		} else {
			line, err = p.appendUnquoted(line)
		}
		if p.fields = append(p.fields, p.content[start:]); err != nil || len(trimLineEnding(line)) == 0 {
			return err
		} else if line[0] == '\r' {
			return fmt.Errorf("the row has %w", errBareReturn)
		} else if line[0] != p.delimiter {
			return fmt.Errorf("%w: field %d continues with %.20q after its closing quote", errStrayQuote, index+1, line)
		} else if index == maxFieldCount {
			return fmt.Errorf("the row has more than %d fields", maxFieldCount)
		}
		line = line[1:]
	}
}

func getOptionalField(fields [][]byte, index int) []byte {
	if index >= len(fields) {
		return nil
	}
	return fields[index]
}

func trimLineEnding(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
}

func (p *csvParser) appendUnquoted(line []byte) (rest []byte, _ error) {
	end := bytes.IndexByte(line, p.delimiter)
	if end < 0 {
		end = len(trimLineEnding(line))
	}
	if bytes.IndexByte(line[:end], '\r') >= 0 {
		return nil, fmt.Errorf("the row has %w", errBareReturn)
	}
	p.content = append(p.content, line[:end]...)
	return line[end:], nil
}

// appendQuoted takes the line after the opening quote, and returns the one after the closing quote.
func (p *csvParser) appendQuoted(line []byte, readLine func() ([]byte, error)) (rest []byte, err error) {
	for {
		text, rest, hasQuote := bytes.Cut(line, []byte(`"`))
		switch p.content = append(p.content, text...); {
		case len(p.content) > maxRecordSize:
			return nil, fmt.Errorf("%w, or has an unclosed quote", errLongRecord)
		case !hasQuote:
			if line, err = readLine(); err == io.EOF { //nolint:errorlint // A wrapped one is a failure of the input.
				return nil, fmt.Errorf("extraneous or missing quote: field %d has no closing quote", len(p.fields)+1)
			} else if err != nil {
				return nil, err
			}
		case len(rest) > 0 && rest[0] == '"':
			p.content, line = append(p.content, '"'), rest[1:]
		default:
			return rest, nil
		}
	}
}
