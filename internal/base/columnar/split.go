package columnar

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// minOpaqueLength is the length from which a string is stored with each item instead of in its template.
	minOpaqueLength = 16
	// maxMessageDepth bounds the nesting of the protobuf messages that are split.
	maxMessageDepth = 4
)

// field is a part of an item: the prefix is [prefixStart, start), and the content [start, end).
type field struct {
	fieldType
	prefixStart, start, end int
	number                  int64
	format                  decimalFormat
}

// splitter divides one item into fields that cover it without gaps.
type splitter struct {
	item   []byte
	fields []field
}

func (s *splitter) getCoveredLength() int {
	if len(s.fields) == 0 {
		return 0
	}
	return s.fields[len(s.fields)-1].end
}

// addField returns the end of the field at start, whose prefix is all uncovered bytes before it, or false if there is none.
func (s *splitter) addField(start int, kind fieldKind, parameter int) (end int, isAdded bool) {
	if start > len(s.item) {
		return start, false
	}
	added := field{fieldType: fieldType{kind, uint32(parameter)}, prefixStart: s.getCoveredLength(), start: start}
	var length int
	if added.number, added.format, length = added.parseField(s.item[start:]); length < 0 {
		return start, false
	}
	added.end = start + length
	s.fields = append(s.fields, added)
	return added.end, true
}

// addLiteral covers the bytes before end, so that they do not decide the column of the next field.
func (s *splitter) addLiteral(end int) {
	if end > s.getCoveredLength() {
		s.addField(end, kindLiteral, 0)
	}
}

// addString returns the end of a string of length bytes, which is beyond the item if the string is truncated.
func (s *splitter) addString(start int, length uint64) int {
	if start > len(s.item) || length > uint64(len(s.item)-start) {
		return len(s.item) + 1
	}
	if length >= minOpaqueLength || !isText(s.item[start:][:length]) {
		s.addField(start, kindOpaque, int(length))
	}
	return start + int(length)
}

func isText(item []byte) bool {
	isControl := func(character byte) bool { return character < ' ' && (character < '\t' || character > '\r') }
	return !slices.ContainsFunc(item, isControl) && utf8.Valid(item)
}

func isLetter(character byte) bool { return (character|0x20)-'a' < 26 }

// measureIdentifier returns the length of the UUID, hash or Base64 string that starts text, or 0.
func measureIdentifier(text []byte, isQuoted bool) int {
	length, transitionCount := 0, 0
	for ; length < len(text); length++ {
		character := text[length]
		if !isDigit(character) && !isLetter(character) && character != '-' && (!isQuoted || strings.IndexByte("+/=_", character) < 0) {
			break
		}
		// These bits distinguish digits, upper case and lower case.
		if length > 0 && (character^text[length-1])&0x60 != 0 {
			transitionCount++
		}
	}
	if length < minOpaqueLength || transitionCount < 4 {
		return 0
	}
	return length
}

func (s *splitter) splitText() {
	for offset := 0; offset < len(s.item); {
		if end, isAdded := s.addTextField(offset); isAdded {
			offset = end
			continue
		}
		if strings.IndexByte(",;|&<\t\n", s.item[offset]) >= 0 {
			s.addLiteral(offset)
		}
		offset++
	}
}

func (s *splitter) addTextField(offset int) (end int, isAdded bool) {
	text, previous := s.item[offset:], byte(0)
	if offset > 0 {
		previous = s.item[offset-1]
	}
	isWordStart := !isDigit(previous) && !isLetter(previous)
	// Each run of identifier characters is measured once.
	if isWordStart && previous != '-' {
		if length := measureIdentifier(text, previous == '"'); length > 0 {
			return s.addField(offset, kindOpaque, length)
		}
	}
	if text[0] == '-' && isWordStart {
		return s.addField(offset, kindDecimal, 0)
	}
	// One digit after a letter is a part of a name, as in "phase1".
	if !isDigit(text[0]) || isLetter(previous) && len(text) > 1 && !isDigit(text[1]) && text[1] != '.' {
		return offset, false
	}
	if end, isAdded = s.addField(offset, kindTimestamp, int(detectSeparators(text))); isAdded {
		return end, true
	}
	return s.addField(offset, kindDecimal, 0)
}

// addEmbeddedString is addString for a string that may start with a timestamp.
func (s *splitter) addEmbeddedString(start int, length uint64) int {
	if start > len(s.item) || length > uint64(len(s.item)-start) {
		return len(s.item) + 1
	}
	text := s.item[start:][:length]
	separators := detectSeparators(text)
	if _, timestampLength := parseTimestamp(text, separators); timestampLength < 0 {
		return s.addString(start, length)
	}
	end, _ := s.addField(start, kindTimestamp, int(separators))
	if restLength := start + len(text) - end; restLength > 1 {
		s.addField(end, kindOpaque, restLength)
	}
	return start + len(text)
}

// splitCBOR reports whether the item is one CBOR array or map of definite length.
func (s *splitter) splitCBOR() bool {
	if majorType := s.item[0] >> 5; majorType != 4 && majorType != 5 {
		return false
	}
	offset, pendingCount := 0, 1
	for ; pendingCount > 0 && offset < len(s.item); pendingCount-- {
		argument, headLength := readCBORHead(s.item[offset:])
		end := offset + headLength
		switch majorType := int(s.item[offset] >> 5); majorType {
		case 0, 1:
			if _, isAdded := s.addField(offset, kindCBOR, 0); !isAdded && headLength > 1 {
				s.addField(offset+1, kindBigEndian, headLength-1)
			}
		case 2, 3:
			s.addLiteral(offset)
			end = s.addEmbeddedString(end, argument)
		case 4, 5:
			pendingCount += (majorType - 3) * int(min(argument, uint64(len(s.item))))
		case 6:
			pendingCount++
		default:
			if headLength > 1 {
				s.addField(offset+1, kindBigEndian, headLength-1)
			}
		}
		offset = end
	}
	return pendingCount == 0 && offset == len(s.item)
}

// splitMessagePack reports whether the item is one MessagePack array or map.
func (s *splitter) splitMessagePack() bool {
	if head := s.item[0]; head&0xe0 != 0x80 && head != 0xdc && head != 0xde {
		return false
	}
	offset, pendingCount := 0, 1
	for ; pendingCount > 0 && offset < len(s.item); pendingCount-- {
		head := int(s.item[offset])
		if end, isAdded := s.addField(offset, kindMessagePack, 0); isAdded {
			offset = end
			continue
		}
		switch offset++; {
		case head < 0xa0: // fixmap, fixarray
			pendingCount += head & 15 * (2 - head>>4&1)
		case head < 0xc0: // fixstr
			s.addLiteral(offset - 1)
			offset = s.addEmbeddedString(offset, uint64(head&31))
		case head < 0xc4: // nil, false, true
		case head == 0xc4 || head == 0xd9: // bin 8, str 8
			offset = s.addEmbeddedString(offset+1, readWord(s.item[offset:], 1, true))
		case head == 0xdc || head == 0xde: // array 16, map 16
			pendingCount, offset = pendingCount+int(readWord(s.item[offset:], 2, true))*(1+head>>1&1), offset+2
		case head >= 0xca && head <= 0xd7: // floats, integers that are not shortest, and from 0xd4 fixext with its type byte
			if head >= 0xd4 {
				offset++
			}
			s.addField(offset, kindBigEndian, 1<<(head&3))
			offset += 1 << (head & 3)
		default:
			return false
		}
	}
	return pendingCount == 0 && offset == len(s.item)
}

// splitProtobuf reports whether [offset, end) of the item is a protobuf message whose field numbers do not decrease.
func (s *splitter) splitProtobuf(offset, end, depth int) bool {
	var isValid bool
	for previousTag := uint64(8); offset < end; {
		tag, tagLength := binary.Uvarint(s.item[offset:end])
		if tagLength <= 0 || tagLength > 2 || tag < previousTag {
			return false
		}
		switch previousTag, offset = tag, offset+tagLength; tag & 7 {
		case 0, 2:
			offset, isValid = s.addField(offset, kindVarint, 0)
		case 1:
			offset, isValid = s.addField(offset, kindLittleEndian, 8)
		case 5:
			offset, isValid = s.addField(offset, kindLittleEndian, 4)
		default:
			return false
		}
		if !isValid || offset > end {
			return false
		}
		if fieldCount := len(s.fields); tag&7 == 2 {
			length := uint64(s.fields[fieldCount-1].number)
			if length > uint64(end-offset) {
				return false
			}
			if depth == maxMessageDepth || isText(s.item[offset:][:length]) || !s.splitProtobuf(offset, offset+int(length), depth+1) {
				s.fields = s.fields[:fieldCount]
				s.addLiteral(s.addEmbeddedString(offset, length))
			}
			offset += int(length)
		}
	}
	return true
}

// splitSelfDescribing starts a new item. It returns false, with no fields, unless it recognizes the item's encoding.
func (s *splitter) splitSelfDescribing(item []byte) bool {
	if s.item, s.fields = item, s.fields[:0]; isText(item) {
		s.splitText()
		return true
	}
	if s.splitCBOR() {
		return true
	}
	if s.fields = s.fields[:0]; s.splitMessagePack() {
		return true
	}
	if s.fields = s.fields[:0]; s.splitProtobuf(0, len(item), 0) {
		return true
	}
	s.fields = s.fields[:0]
	return false
}
