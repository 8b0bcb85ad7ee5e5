package importapi

import (
	"bytes"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// PutRows writes input as ordinary puts, which replace existing values. executeBatch returns a response for each request.
func PutRows(input Input, executeBatch func([]kv.Request) []kv.Response, reportProgress func(rowCount int64)) error {
	rows := NewRowReader(len(input.Blocks), input.ReadBlock)
	var requests []kv.Request
	for rowCount, hasRow := int64(0), rows.Next(); hasRow; requests = requests[:0] {
		for size := 0; hasRow && len(requests) < kv.MaxBatchCount && size < kv.MaxBatchSize/2; hasRow = rows.Next() {
			key, value, _ := rows.GetEntry()
			requests, size = append(requests, kv.Request{Kind: kv.KindPut, Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(key)+len(value)
		}
		for index, response := range executeBatch(requests) {
			if err := response.GetError(); err != nil {
				return fmt.Errorf("put key %.200q: %w", requests[index].Key, err)
			}
		}
		rowCount += int64(len(requests))
		reportProgress(rowCount)
	}
	return rows.GetError()
}

// CountRows returns the number of distinct keys.
func (i Input) CountRows() (rowCount int64) {
	for _, block := range i.Blocks {
		rowCount += int64(block.RowCount)
	}
	return rowCount
}
