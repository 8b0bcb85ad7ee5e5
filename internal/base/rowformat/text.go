package rowformat

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

const textBufferSize = 64 << 10

type textWriter struct {
	file   *sizedOutput
	output *bufio.Writer
	isHex  bool
}

func newTextWriter(file *sizedOutput, isHex bool) textWriter {
	return textWriter{file: file, output: bufio.NewWriterSize(file, textBufferSize), isHex: isHex}
}

func (w *textWriter) IsFull() bool { return int64(w.output.Buffered()) >= w.file.remainingSize }

func (w *textWriter) Close() error { return w.output.Flush() }

// csvWriter follows RFC 4180, with line feeds. With encoding/csv, an export of JSON values takes twice the CPU time.
type csvWriter struct{ textWriter }

func newCSVWriter(output *sizedOutput, isHex bool) *csvWriter {
	// DuckDB takes quotes for data unless one of the first rows has any.
	header := `"key","value"`
	if isHex {
		header = `"key_hex","value_hex"`
	}
	w := &csvWriter{newTextWriter(output, isHex)}
	_, _ = w.output.WriteString(header + "\n") // It fits the buffer.
	return w
}

// appendField also quotes an empty field, which some readers would take for null, and one with spaces or other readers' separators, quotes or comments.
func (w *csvWriter) appendField(line, data []byte) []byte {
	switch {
	case len(data) > 0 && w.isHex:
		return hex.AppendEncode(line, data)
	case len(data) > 0 && !bytes.ContainsAny(data, "\"'#,;|\\ \t\r\n"):
		return append(line, data...)
	}
	line = append(line, '"')
	for _, character := range data {
		if line = append(line, character); character == '"' {
			line = append(line, '"')
		}
	}
	return append(line, '"')
}

func (w *csvWriter) WriteRow(key, value []byte) error {
	line := append(w.appendField(w.output.AvailableBuffer(), key), ',')
	_, err := w.output.Write(append(w.appendField(line, value), '\n'))
	return err
}

type jsonWriter struct{ textWriter }

func newJSONWriter(output *sizedOutput, isHex bool) *jsonWriter {
	return &jsonWriter{newTextWriter(output, isHex)}
}

// appendField requires that line ends with a field's opening quote and name.
func (w *jsonWriter) appendField(line, data []byte) []byte {
	if w.isHex || !utf8.Valid(data) {
		return append(hex.AppendEncode(append(line, `_hex":"`...), data), '"')
	}
	line, _ = jsontext.AppendQuote(append(line, `":`...), data) // It fails only for invalid UTF-8.
	return line
}

func (w *jsonWriter) WriteRow(key, value []byte) error {
	line := w.appendField(append(w.output.AvailableBuffer(), `{"key`...), key)
	line = w.appendField(append(line, `,"value`...), value)
	_, err := w.output.Write(append(line, "}\n"...))
	return err
}
