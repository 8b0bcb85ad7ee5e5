package main

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
)

// isPrintableASCII tests eight bytes at a time, since a long scan spends much of its time here.
func isPrintableASCII(data []byte) bool {
	const ones = 0x0101010101010101
	for ; len(data) >= 8; data = data[8:] {
		// Only a byte outside ' ' to '~' sets a high bit, or passes a carry on.
		if word := binary.LittleEndian.Uint64(data); (word|(word+ones)|(word-' '*ones))&(0x80*ones) != 0 {
			return false
		}
	}
	for _, character := range data {
		if character < ' ' || character > '~' {
			return false
		}
	}
	return true
}

// appendBytes appends the result of formatBytes.
func (f *hexFlag) appendBytes(line, data []byte) []byte {
	switch {
	case f.isSet:
		return hex.AppendEncode(line, data)
	case len(data) > 0 && data[0] != '"' && isPrintableASCII(data):
		return append(line, data...)
	}
	return append(line, formatBytes(data)...)
}

func printEntryText(output *bufio.Writer, key, value []byte, encoding *hexFlag) error {
	line := append(encoding.appendBytes(output.AvailableBuffer(), key), '\t')
	_, err := output.Write(append(encoding.appendBytes(line, value), '\n'))
	return err
}

// printEntryJSON is printJSON for an entryJSON.
func printEntryJSON(output *bufio.Writer, key, value []byte) error {
	if !isPrintableASCII(key) || !isPrintableASCII(value) {
		return printJSON(output, newEntryJSON(key, value))
	}
	line := appendEscapedASCII(append(output.AvailableBuffer(), `{"key":"`...), key)
	line = appendEscapedASCII(append(line, `","value":"`...), value)
	_, err := output.Write(append(line, "\"}\n"...))
	return err
}

func appendEscapedASCII(line, text []byte) []byte {
	for _, character := range text {
		if character == '"' || character == '\\' {
			line = append(line, '\\')
		}
		line = append(line, character)
	}
	return line
}
