package rowtemplate

import (
	"bytes"
	"encoding/hex"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Record holds one record's text for each column of a Set. It is reused without allocation, and is not thread-safe.
type Record struct {
	set    *Set
	fields [][]byte
	// buffers hold the fields that were decoded.
	buffers [][]byte
	json    jsonState
}

// jsonState belongs to ReadJSON.
type jsonState struct {
	decoder jsontext.Decoder
	input   bytes.Buffer
	// columnIndexes are those that are not external.
	columnIndexes []int
	// path is the name of the current member, after those of its parents and dots.
	path, unquoted []byte
	isDeletion     bool
}

// NewRecord returns a record with empty fields.
func (s *Set) NewRecord() *Record {
	record := &Record{set: s, fields: make([][]byte, len(s.columns)), buffers: make([][]byte, len(s.columns))}
	record.json.columnIndexes = s.listJSONColumns()
	return record
}

// SetField retains text until the column is set again. It ignores the columnIndex -1 of Set.FindColumn.
func (r *Record) SetField(columnIndex int, text []byte) {
	if columnIndex >= 0 {
		r.fields[columnIndex] = text
	}
}

// SetEncodedField is SetField for a text that may be in hexadecimal.
func (r *Record) SetEncodedField(columnIndex int, text []byte, isHex bool) (err error) {
	if isHex {
		text, err = hex.AppendDecode(r.getBuffer(columnIndex), text)
		r.buffers[columnIndex] = text
	}
	r.fields[columnIndex] = text
	return err
}

// getBuffer returns an empty slice that is not nil.
func (r *Record) getBuffer(columnIndex int) []byte {
	if r.buffers[columnIndex] == nil {
		return []byte{}
	}
	return r.buffers[columnIndex][:0]
}

// MatchColumn reports whether a record's column name supplies a template's column, and whether in hexadecimal.
func MatchColumn(name []byte, column string) (isMatch, isHex bool) {
	const hexSuffix = "_hex"
	name = bytes.TrimSpace(name)
	isHex = len(name) == len(column)+len(hexSuffix) && strings.EqualFold(string(name[len(column):]), hexSuffix)
	if isHex {
		name = name[:len(column)]
	}
	return strings.EqualFold(string(name), column), isHex
}
