package main

import (
	"bytes"
	"io"
)

// The JSON lines in a file show where their batches end, which outlasts a power loss and needs no extended attributes.
// Each line but the last of a batch ends with continuedSuffix. A kill, a full disk and a power loss end a file at a multiple
// of sectorSize, so further spaces keep each such offset inside a JSON object. A file that ends inside a batch thus ends with
// an invalid line, unlike one from which a filter has removed lines. A batch that follows the latter starts with batchSeparator.
const (
	continuedSuffix = " }\n"
	batchSeparator  = " "
	sectorSize      = 512
)

// markContinuedLines returns the lines of a batch for a file in which they start at offset.
func markContinuedLines(lines []byte, offset int64) []byte {
	marked := make([]byte, 0, len(lines)+len(lines)/16)
	for {
		line, remaining, _ := bytes.Cut(lines, []byte("\n"))
		content, isObject := bytes.CutSuffix(line, []byte("}"))
		if len(remaining) == 0 || !isObject {
			return append(marked, lines...)
		}
		// A file that ends before the newline would end with a valid line too.
		for marked = append(marked, content...); (offset+int64(len(marked)+len(continuedSuffix)))%sectorSize <= 1; {
			marked = append(marked, ' ')
		}
		marked, lines = append(marked, continuedSuffix...), remaining
	}
}

// isContinuedAt reports whether a line with continuedSuffix ends at offset.
func (o *feedOutput) isContinuedAt(offset int64) bool {
	suffix := make([]byte, len(continuedSuffix))
	_, err := o.reader.ReadAt(suffix, offset-int64(len(suffix)))
	return err == nil && string(suffix) == continuedSuffix
}

// findBatchStart returns the offset of the batch that has line, which starts at offset.
func (o *feedOutput) findBatchStart(line []byte, offset int64) int64 {
	for bytes.HasPrefix(line, []byte("{")) && o.isContinuedAt(offset) {
		if line, _ = o.readPartialLine(offset - 1); !changeLinePattern.Match(line) || findSequence(line) == 0 {
			break
		}
		offset -= int64(len(line)) + 1
	}
	return offset
}

// markBatch returns JSON lines as they are appended to the file. It writes batchSeparator if they need it.
// Without the lock they get no marks, since another run would take the write in progress for that of a killed one.
func (o *feedOutput) markBatch(lines []byte, isLocked bool) ([]byte, error) {
	info, err := o.file.Stat()
	if err != nil || lines[0] != '{' {
		return lines, err
	}
	offset := info.Size()
	if o.isContinuedAt(offset) {
		_, err = io.WriteString(o.writer, batchSeparator)
		offset += int64(len(batchSeparator))
	}
	if isLocked {
		lines = markContinuedLines(lines, offset)
	}
	return lines, err
}
