package export

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
)

// progressRowCount rows are added to the progress at once.
const progressRowCount = 1 << 12

var fileBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// fileWriter holds one file in memory.
type fileWriter struct {
	exporter *Exporter
	buffer   *bytes.Buffer
	rows     rowformat.Writer
	rowCount int64
}

func (e *Exporter) newFileWriter() *fileWriter {
	buffer := fileBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return &fileWriter{exporter: e, buffer: buffer, rows: rowformat.NewWriter(buffer, e.options.Encoding, e.options.FileSize)}
}

func (w *fileWriter) storeFile(name string) (File, error) {
	if err := w.rows.Close(); err != nil {
		return File{}, err
	}
	e, data := w.exporter, w.buffer.Bytes()
	if err := e.writeFile(name, data); err != nil {
		return File{}, err
	}
	e.fileCount.Add(1)
	e.rowCount.Add(w.rowCount % progressRowCount)
	e.byteCount.Add(int64(len(data)))
	defer fileBuffers.Put(w.buffer)
	return File{Name: name, RowCount: w.rowCount, Bytes: int64(len(data)), Checksum: formatChecksum(data)}, nil
}

func (e *Exporter) getFileName(partitionIndex, fileIndex int) string {
	return fmt.Sprintf("%s%s-%05d.%s", filePrefix, getRecordName(partitionIndex), fileIndex, e.options.Encoding.Format)
}

// writePartition stores the files and then the record of a partition.
func (e *Exporter) writePartition(partitionIndex int) error {
	record := progressRecord{PlanID: e.plan.id}
	var writer *fileWriter
	finishFile := func() error {
		file, err := writer.storeFile(e.getFileName(partitionIndex, len(record.Files)))
		record.Files, writer = append(record.Files, file), nil
		return err
	}
	err := e.source.ScanSelection(e.plan.selection.Clip(e.plan.partitions[partitionIndex].Span), e.getFailure, func(key, value []byte) error {
		if writer == nil {
			writer = e.newFileWriter()
		}
		if writer.rowCount++; writer.rowCount%progressRowCount == 0 {
			e.rowCount.Add(progressRowCount)
		}
		if err := writer.rows.WriteRow(key, value); err != nil || !writer.rows.IsFull() {
			return err
		}
		return finishFile()
	})
	if err == nil && writer != nil {
		err = finishFile()
	}
	if err != nil {
		return err
	}
	return e.writeFile(progressDirectory+"/"+getRecordName(partitionIndex), encodeRecord(record))
}
