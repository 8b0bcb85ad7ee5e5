package importfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

type jsonReader struct {
	lines   lineReader
	columns []string
	// allowsAnyKind lets a template take the JSON text of a number, boolean, array or object.
	allowsAnyKind bool
	decoder       jsontext.Decoder
	input         bytes.Buffer
	name          []byte
	buffers       [][]byte
}

func newJSONReader(text *bufio.Reader, columns []string, allowsAnyKind bool) *jsonReader {
	return &jsonReader{lines: lineReader{input: text}, columns: columns, allowsAnyKind: allowsAnyKind, buffers: make([][]byte, len(columns))}
}

func (r *jsonReader) getPosition() int64 { return int64(r.lines.lineCount) }

func (r *jsonReader) readRecord(fields [][]byte, isHex []bool) error {
	var line []byte
	for len(line) == 0 {
		text, err := r.lines.readLine()
		if errors.Is(err, errLongRecord) {
			return fmt.Errorf("%w; expected one JSON object on each line", err)
		} else if err != nil {
			return err
		}
		// Concatenated files have a byte-order mark on later lines too.
		line = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
	}
	clear(fields)
	r.input = *bytes.NewBuffer(line)
	r.decoder.Reset(&r.input)
	if token, err := r.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return fmt.Errorf("the line starts with %.20q, expected one JSON object", line)
	}
	for r.decoder.PeekKind() == '"' {
		if err := r.readMember(fields, isHex); err != nil {
			return err
		}
	}
	if _, err := r.decoder.ReadToken(); err != nil || r.decoder.InputOffset() != int64(len(line)) {
		return errors.Join(errors.New("expected exactly one whole JSON object on the line, and then LF or CRLF"), err)
	}
	if index := slices.IndexFunc(fields, func(field []byte) bool { return field == nil }); index >= 0 {
		return fmt.Errorf("the object lacks %q", r.columns[index])
	}
	return nil
}

func (r *jsonReader) readMember(fields [][]byte, isHex []bool) error {
	value, err := r.decoder.ReadValue()
	if err == nil {
		r.name, _ = jsontext.AppendUnquote(r.name[:0], value) // The decoder has validated it.
		value, err = r.decoder.ReadValue()
	}
	if string(r.name) == "delete" && value.Kind() == 't' {
		return errors.New("the line is a deletion, which only `batch write` applies")
	}
	for index := 0; index < len(r.columns) && err == nil; index++ {
		isMatch, isNameHex := matchColumn(r.name, r.columns[index])
		switch buffer := slices.Grow(r.buffers[index][:0], 1); {
		case !isMatch:
			continue
		case fields[index] != nil:
			return fmt.Errorf("two members supply %q", r.columns[index])
		case value.Kind() == '"':
			r.buffers[index], _ = jsontext.AppendUnquote(buffer, value)
		case value.Kind() == 'n':
			return fmt.Errorf("%q is null, expected a value", r.name)
		case r.allowsAnyKind:
			r.buffers[index] = append(buffer, value...)
		default:
			return fmt.Errorf("%q is %.40s, expected a string", r.name, value)
		}
		fields[index], isHex[index] = r.buffers[index], isNameHex
	}
	return err
}
