package rowtemplate

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// Record holds one record's text for each column of a Set. It is reused without allocation, and is not thread-safe.
type Record struct {
	set    *Set
	fields [][]byte
	states []fieldState
	// buffers hold the fields that were decoded.
	buffers [][]byte
	json    jsonState
	// zoneDays and repeatedTimes have an entry for each filter that uses the time zone.
	zoneDays                                             []zoneDay
	repeatedTimes                                        []RepeatedTime
	hasRepeatedTime, omitsLocalTimes, hasUnconvertedTime bool
	hasConvertedDate                                     bool
	digitBuffer                                          [2 * maxDigitCount]byte
}

type fieldState uint8

const (
	fieldMissing fieldState = iota
	fieldNull
	fieldPresent
)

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

// NewRecord returns a record whose columns are missing.
func (s *Set) NewRecord() *Record {
	record := &Record{set: s, fields: make([][]byte, len(s.columns)), buffers: make([][]byte, len(s.columns))}
	record.states = make([]fieldState, len(s.columns))
	record.zoneDays = make([]zoneDay, s.zoneUserCount)
	record.repeatedTimes = make([]RepeatedTime, s.zoneUserCount)
	record.json.columnIndexes = s.listJSONColumns()
	return record
}

// SetField retains text until the column is set again. It ignores the columnIndex -1 of Set.FindColumn.
func (r *Record) SetField(columnIndex int, text []byte) {
	if columnIndex >= 0 {
		r.fields[columnIndex] = text
		r.states[columnIndex] = fieldPresent
	}
}

// SetNull makes the templates that need the column fail. It ignores the columnIndex -1.
func (r *Record) SetNull(columnIndex int) {
	if columnIndex >= 0 {
		r.states[columnIndex] = fieldNull
	}
}

// HasUnconvertedTime reports whether a time filter has ever met a time without an offset, and had no zone for it.
func (r *Record) HasUnconvertedTime() bool { return r.hasUnconvertedTime }

// HasConvertedDate reports whether a time filter has converted a date to UTC, and no period filter has completed it.
func (r *Record) HasConvertedDate() bool { return r.hasConvertedDate }

// AppendFields encodes the fields for DecodeFields.
func (r *Record) AppendFields(output []byte) []byte {
	for index, state := range r.states {
		output = append(output, byte(state))
		if state == fieldPresent {
			output = codec.AppendBytes(output, r.fields[index])
		}
	}
	return output
}

// DecodeFields sets all fields, which alias the input of reader. An error is that of reader.
func (r *Record) DecodeFields(reader *codec.Reader) {
	for index := range r.states {
		r.states[index] = fieldState(reader.ReadUint8())
		if r.states[index] == fieldPresent {
			r.fields[index] = reader.ReadBytes()
		}
	}
}

func (r *Record) isBlank(columnIndex int) bool {
	return r.states[columnIndex] != fieldPresent || len(bytes.TrimSpace(r.fields[columnIndex])) == 0
}

// appendField fails if the column has no text.
func (r *Record) appendField(output []byte, columnIndex int) ([]byte, error) {
	switch r.states[columnIndex] {
	case fieldMissing:
		return nil, fmt.Errorf("the object lacks %q", r.set.columns[columnIndex])
	case fieldNull:
		return nil, fmt.Errorf("%q is null, expected a value", r.set.columns[columnIndex])
	default:
		return append(output, r.fields[columnIndex]...), nil
	}
}

// SetEncodedField is SetField for a text that may be in hexadecimal.
func (r *Record) SetEncodedField(columnIndex int, text []byte, isHex bool) (err error) {
	if isHex {
		text, err = hex.AppendDecode(r.buffers[columnIndex][:0], text)
		r.buffers[columnIndex] = text
	}
	r.SetField(columnIndex, text)
	return err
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
