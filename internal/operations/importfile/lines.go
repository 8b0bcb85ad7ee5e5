package importfile

import (
	"bufio"
	"bytes"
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
	// endsLinesWithCR is set for a text without any LF, as spreadsheets for the Mac save it.
	endsLinesWithCR bool
	// returnedLines are read again before input.
	returnedLines [][]byte
}

func newLineReader(text io.Reader) lineReader {
	input := bufio.NewReaderSize(text, bufferSize)
	start, _ := input.Peek(bufferSize) // The next read repeats an error.
	// A CR at the end may be that of a CRLF.
	hasCR := bytes.IndexByte(start[:max(len(start)-1, 0)], '\r') >= 0
	return lineReader{input: input, endsLinesWithCR: hasCR && bytes.IndexByte(start, '\n') < 0}
}

// readSlice is ReadSlice for the text's line ending, which it returns as an LF.
func (r *lineReader) readSlice() ([]byte, error) {
	if !r.endsLinesWithCR {
		return r.input.ReadSlice('\n')
	}
	line, err := r.input.ReadSlice('\r')
	if bytes.IndexByte(line, '\n') >= 0 {
		return nil, errors.New("the text has an LF after lines that end with only CR; convert the line endings to LF or CRLF")
	} else if err == nil {
		line[len(line)-1] = '\n'
	}
	return line, err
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
	line, err := r.readSlice()
	if errors.Is(err, bufio.ErrBufferFull) {
		for r.buffer = append(r.buffer[:0], line...); errors.Is(err, bufio.ErrBufferFull) && len(r.buffer) <= maxRecordSize; {
			line, err = r.readSlice()
			r.buffer = append(r.buffer, line...)
		}
		if line = r.buffer; len(line) > maxRecordSize {
			return line, errLongRecord
		}
	}
	if err == io.EOF && len(line) > 0 { //nolint:errorlint // A wrapped one is a failure of the input.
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
