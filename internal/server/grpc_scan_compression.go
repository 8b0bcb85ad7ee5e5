package server

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

const (
	// Below minCompressedPageSize, gzip's header and tables take most of the gain.
	minCompressedPageSize = 256
	// A page checks its allowance of CPU time after each pacedCompressionSize bytes.
	pacedCompressionSize = 64 << 10
)

var gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// compressEntries returns the value of ScanResponse.compressed_entries, or nil if encoded would not shrink.
// gRPC's own compression is not used: it would also accept compressed requests, whose size the input budgets cannot
// know, and would hold its output outside the response budget. pacer may be nil.
func compressEntries(encoded []byte, pacer *admission.Pacer) []byte {
	if len(encoded) < minCompressedPageSize {
		return nil
	}
	var compressed bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&compressed)
	for chunk := range slices.Chunk(encoded, pacedCompressionSize) {
		_, _ = writer.Write(chunk) // A bytes.Buffer accepts every write.
		if pacer != nil {
			pacer.YieldIfDue()
		}
	}
	_ = writer.Close()
	if compressed.Len() >= len(encoded) {
		return nil
	}
	return compressed.Bytes()
}
