package engine

import (
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// appendOutput streams tables of any size into a new file, end to end.
type appendOutput struct {
	writer      *FileWriter
	appender    *vfs.Appender
	tableOffset int64
}

func newAppendOutput(w *FileWriter) *appendOutput {
	o := &appendOutput{writer: w, appender: vfs.NewAppender(w.handle)}
	w.appendBuffer.Reset(fileAppender{o})
	return o
}

// Write implements io.Writer.
func (o *appendOutput) Write(data []byte) (int, error) { return o.writer.appendBuffer.Write(data) }

func (o *appendOutput) getSize() int64 {
	return o.writer.file.size + int64(o.writer.appendBuffer.Buffered())
}

func (o *appendOutput) getFileSize() int64 { return o.appender.GetFileSize() }

func (o *appendOutput) beginTable() { o.tableOffset = o.getSize() }

func (o *appendOutput) endTable() (offset int64, _ error) { return o.tableOffset, nil }

func (o *appendOutput) finishOutput() error { return o.writer.appendBuffer.Flush() }

// fileAppender appends to a file and accounts for its disk space.
type fileAppender struct{ output *appendOutput }

func (a fileAppender) Write(data []byte) (int, error) {
	w, appender := a.output.writer, a.output.appender
	if err := w.checkSize(); err != nil {
		return 0, err
	}
	appender.BypassesCache = w.bypassesCache
	length, err := appender.Write(data)
	w.file.size += int64(length)
	w.addWritingBytes(int64(length))
	w.store.setAllocatedBytes(w.file, roundUpToPage(w.file.size))
	return length, err
}
