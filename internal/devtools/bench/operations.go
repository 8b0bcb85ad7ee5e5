package bench

import (
	"context"
	"errors"

	"github.com/curlew-grid/tierkv/client"
)

// recordWriter encodes records and writes them. Only one goroutine may use it.
type recordWriter struct {
	Writer
	schema schema
	buffer []byte
}

func (j *job) newRecordWriter(maxPending int, onResult func(client.WriteResult)) recordWriter {
	return recordWriter{
		Writer: j.store.NewWriter(client.WriterOptions{OnResult: onResult, MaxPending: maxPending, Timeout: operationTimeout}),
		schema: j.checker.schema,
		buffer: make([]byte, 0, maxKeySize+valueSize),
	}
}

// startWrite sends version v of r. If it returns an error, the write had no effect and gets no result.
func (w recordWriter) startWrite(ctx context.Context, r record, v version, tag uint64) error {
	key := w.schema.appendKey(w.buffer, r)
	if w.schema.isDelete(r, v) {
		return w.Delete(ctx, key, tag)
	}
	return w.Put(ctx, key, w.schema.appendValue(key[len(key):], r, v), tag)
}

// getAndCheck reads r, logs an error or a wrong answer, and reports whether the store answered.
func (j *job) getAndCheck(ctx context.Context, r record) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	key, read := j.checker.appendKey(nil, r), j.checker.beginRead(r)
	value, err := j.store.Get(ctx, key)
	switch {
	case err == nil:
		err = j.checker.checkValue(read, value)
	case errors.Is(err, client.ErrNotFound):
		err = j.checker.checkNotFound(read)
	default:
		j.failedOperations.addFailure(key, err)
		return false
	}
	if err != nil {
		j.wrongAnswers.addFailure(key, err)
	}
	return true
}

// scanAndCheck reads a meter's tiered day, logs an error or a wrong answer, and reports whether store answered.
func (j *job) scanAndCheck(ctx context.Context, store Store, meter uint32) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	start, end := j.checker.getTieredDayBounds(meter)
	reads := j.checker.beginScan(meter)
	var entries []client.Entry
	for entry, err := range store.Scan(ctx, client.ScanOptions{Start: start, End: end}) {
		if err != nil {
			j.failedOperations.addFailure(start, err)
			return false
		}
		if entries == nil {
			// Scans that start together would otherwise all allocate at once.
			entries = make([]client.Entry, 0, readingsPerDay)
		}
		entries = append(entries, entry)
	}
	if err := j.checker.checkScan(reads, entries); err != nil {
		j.wrongAnswers.addFailure(start, err)
	}
	return true
}
