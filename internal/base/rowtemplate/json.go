package rowtemplate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

func (s *Set) listJSONColumns() (columnIndexes []int) {
	for index, column := range s.columns {
		if !slices.Contains(s.options.ExternalColumns, column) {
			columnIndexes = append(columnIndexes, index)
		}
	}
	return columnIndexes
}

// ReadJSON sets every column that is not external from text, which must be one JSON object and is retained until the
// next call. The column a.b is the member "a.b", or the member "b" of the object "a". A column that is not a string
// has its JSON text. One that is missing or null fails only the templates that need it.
func (r *Record) ReadJSON(text []byte) error {
	state := &r.json
	r.ClearJSON()
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
	state.input = *bytes.NewBuffer(text)
	state.decoder.Reset(&state.input)
	state.path = state.path[:0]
	state.isDeletion = false
	if state.decoder.PeekKind() != '{' {
		return fmt.Errorf("the record starts with %.20q, expected one JSON object", text)
	}
	if err := r.readObject(text); err != nil {
		return err
	}
	if rest := text[state.decoder.InputOffset():]; len(rest) > 0 {
		return fmt.Errorf("the record continues with %.20q, expected exactly one JSON object", rest)
	}
	return nil
}

// ClearJSON makes every column that is not external missing, as for a record without JSON.
func (r *Record) ClearJSON() {
	for _, index := range r.json.columnIndexes {
		r.states[index] = fieldMissing
	}
}

// IsDeletion reports whether the last JSON object had "delete": true, as a line of `batch write` may.
func (r *Record) IsDeletion() bool { return r.json.isDeletion }

// readObject reads the object at the decoder's position in text.
func (r *Record) readObject(text []byte) error {
	state := &r.json
	parentLength := len(state.path)
	_, err := state.decoder.ReadToken()
	for err == nil && state.decoder.PeekKind() == '"' {
		err = r.readMember(text, parentLength)
	}
	if err == nil {
		_, err = state.decoder.ReadToken()
	}
	if _, isSyntax := errors.AsType[*jsontext.SyntacticError](err); isSyntax && parentLength == 0 {
		return fmt.Errorf("expected exactly one whole JSON object: %w", err)
	}
	return err
}

func (r *Record) readMember(text []byte, parentLength int) error {
	state := &r.json
	name, err := state.decoder.ReadValue()
	if err != nil {
		return err
	}
	state.path, _ = jsontext.AppendUnquote(state.path[:parentLength], name) // The decoder has validated it.
	pathLength := len(state.path)
	start := state.decoder.InputOffset()
	if state.decoder.PeekKind() == '{' && r.hasNestedColumn() {
		state.path = append(state.path, '.')
		err = r.readObject(text)
		state.path = state.path[:pathLength]
	} else {
		_, err = state.decoder.ReadValue()
	}
	if err != nil {
		return err
	}
	value := jsontext.Value(bytes.TrimLeft(text[start:state.decoder.InputOffset()], ": \t\r\n"))
	if string(state.path) == "delete" && value.Kind() == 't' {
		state.isDeletion = true
	}
	for _, index := range state.columnIndexes {
		if isMatch, isHex := MatchColumn(state.path, r.set.columns[index]); isMatch {
			if err := r.setJSONField(index, value, isHex); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasNestedColumn reports whether a column lies inside the current member.
func (r *Record) hasNestedColumn() bool {
	path := r.json.path
	return slices.ContainsFunc(r.set.columns, func(column string) bool {
		return len(column) > len(path) && column[len(path)] == '.' && strings.EqualFold(column[:len(path)], string(path))
	})
}

func (r *Record) setJSONField(columnIndex int, value jsontext.Value, isHex bool) error {
	isString := value.Kind() == '"'
	switch {
	case r.states[columnIndex] != fieldMissing:
		return fmt.Errorf("two members supply %q", r.set.columns[columnIndex])
	case value.Kind() == 'n':
		r.SetNull(columnIndex)
		return nil
	case !isString && r.set.options.RequiresStrings:
		return fmt.Errorf("%q is %.40s, expected a string", r.json.path, value)
	case !isString:
		return r.SetEncodedField(columnIndex, value, isHex)
	case bytes.IndexByte(value, '\\') < 0:
		return r.SetEncodedField(columnIndex, value[1:len(value)-1], isHex)
	case isHex:
		r.json.unquoted, _ = jsontext.AppendUnquote(r.json.unquoted[:0], value)
		return r.SetEncodedField(columnIndex, r.json.unquoted, isHex)
	}
	r.buffers[columnIndex], _ = jsontext.AppendUnquote(r.buffers[columnIndex][:0], value)
	r.SetField(columnIndex, r.buffers[columnIndex])
	return nil
}
