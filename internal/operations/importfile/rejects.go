package importfile

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"unicode/utf8"
)

// rejectionStart is the start of each line of a reject file.
const rejectionStart = `{"file":`

type rejectionJSON struct {
	File     string `json:"file"`
	Position int64  `json:"line"`
	Error    string `json:"error"`
	Text     string `json:"text,omitempty"`
	TextHex  string `json:"text_hex,omitempty"`
}

// Rejects counts the invalid rows of a run, and writes them as JSON lines. It is thread-safe.
type Rejects struct {
	maxCount int64
	mutex    sync.Mutex
	count    int64
	firstErr error
	// file is nil if the rows are only counted.
	file   *os.File
	output *bufio.Writer
}

// NewRejects replaces the file at path, unless that is "". It refuses to replace one with other content, such as an input.
func NewRejects(path string, maxCount int64) (*Rejects, error) {
	r := &Rejects{maxCount: maxCount, output: bufio.NewWriter(io.Discard)}
	if path == "" {
		return r, nil
	}
	// The rows may hold personal data.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := truncateRejectFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.file = file
	r.output.Reset(file)
	return r, nil
}

func truncateRejectFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	start, err := io.ReadAll(io.NewSectionReader(file, 0, bufferSize))
	if err != nil {
		return err
	}
	if len(start) > 0 && (!bytes.HasPrefix(start, []byte(rejectionStart)) || !bytes.Contains(start, []byte(`,"error":"`))) {
		return fmt.Errorf("%s exists, and is not the reject file of an earlier run", file.Name())
	}
	return file.Truncate(0)
}

// addRow fails once there are more rows than the limit.
func (r *Rejects) addRow(fileName string, position int64, text []byte, cause error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.count++
	if r.firstErr == nil {
		r.firstErr = fmt.Errorf("%s: %w", fileName, cause)
	}
	rejection := rejectionJSON{File: fileName, Position: position, Error: cause.Error(), Text: string(text)}
	if !utf8.Valid(text) {
		rejection.Text, rejection.TextHex = "", hex.EncodeToString(text)
	}
	encoder := json.NewEncoder(r.output)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(rejection); err != nil {
		return fmt.Errorf("write the reject file: %w", err)
	}
	if r.count > r.maxCount {
		return fmt.Errorf("%w\nThis is rejected row %d, and --max-rejected is %d", cause, r.count, r.maxCount)
	}
	return nil
}

// GetFirstError returns the file, position and cause of the first rejected row, or nil.
func (r *Rejects) GetFirstError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.firstErr
}

// close makes the file durable, since the run that follows leaves these rows out.
func (r *Rejects) close() error {
	if r.file == nil {
		return nil
	}
	err := r.output.Flush()
	if info, statErr := r.file.Stat(); err == nil && statErr == nil && info.Mode().IsRegular() {
		err = r.file.Sync()
	}
	if err = errors.Join(err, r.file.Close()); err != nil {
		return fmt.Errorf("write the reject file: %w", err)
	}
	return nil
}
