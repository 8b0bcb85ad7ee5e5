package importapi

import (
	"bytes"
	"maps"
	"slices"
)

// NewMemoryInput returns valid rows, without a temporary file, in blocks of at most blockRowCount.
func NewMemoryInput(id uint64, rows map[string]string, blockRowCount int) Input {
	var writer BlockWriter
	var blocks [][]byte
	input := Input{ID: id, ReadBlock: func(index int) ([]byte, error) { return blocks[index], nil }}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(rows)), blockRowCount) {
		for _, key := range keys {
			writer.AddRow([]byte(key), []byte(rows[key]))
		}
		info, block := writer.FinishBlock()
		input.Blocks, blocks = append(input.Blocks, info), append(blocks, bytes.Clone(block))
	}
	return input
}
