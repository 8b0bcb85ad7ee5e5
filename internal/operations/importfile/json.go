package importfile

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

type jsonReader struct {
	lines lineReader
	line  []byte
}

func (r *jsonReader) getText() []byte { return r.line }

func (r *jsonReader) getPosition() int64 { return int64(r.lines.lineCount) }

func (r *jsonReader) readRecord(record *rowtemplate.Record) error {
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
	r.line = line
	err := record.ReadJSON(line)
	if record.IsDeletion() {
		return newRowError("the line is a deletion, which only `batch write` applies")
	}
	if err != nil {
		return rowError{err}
	}
	return nil
}
