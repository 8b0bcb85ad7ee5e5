package importfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

var errLongRecord = fmt.Errorf("the row exceeds the limit of %d bytes", maxRecordSize)

// lineReader takes time in proportion to a line's length.
type lineReader struct {
	input  *bufio.Reader
	buffer []byte
	// lineCount includes the line of an error.
	lineCount int
	// returnedLines are read again before input.
	returnedLines [][]byte
}

// returnLines takes back the last lines that were read, which must be copies.
func (r *lineReader) returnLines(lines ...[]byte) {
	r.returnedLines = append(lines, r.returnedLines...)
	r.lineCount -= len(lines)
}

// readLine returns the next line with its LF, which the last one may lack, or io.EOF. The line is valid until the next call.
// With errLongRecord, it returns the line's start.
func (r *lineReader) readLine() ([]byte, error) {
	r.lineCount++
	if len(r.returnedLines) > 0 {
		line := r.returnedLines[0]
		r.returnedLines = r.returnedLines[1:]
		return line, nil
	}
	line, err := r.input.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		for r.buffer = append(r.buffer[:0], line...); errors.Is(err, bufio.ErrBufferFull) && len(r.buffer) <= maxRecordSize; {
			line, err = r.input.ReadSlice('\n')
			r.buffer = append(r.buffer, line...)
		}
		if line = r.buffer; len(line) > maxRecordSize {
			return line, errLongRecord
		}
	}
	if err == io.EOF && len(line) > 0 {
		err = nil
	}
	return line, err
}

// failureKeeper repeats the first error of its input. A bufio.Reader reports one only once, and could then find the end.
type failureKeeper struct {
	input   io.Reader
	failure error
}

func (k *failureKeeper) Read(output []byte) (int, error) {
	if k.failure != nil {
		return 0, k.failure
	}
	count, err := k.input.Read(output)
	if err != io.EOF {
		k.failure = err
	}
	return count, err
}
