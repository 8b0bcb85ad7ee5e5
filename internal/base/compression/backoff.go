// Package compression decides when compressing a stream of bytes is not worth the CPU time.
package compression

const (
	// minSavingDivisor gives the least share of its input that compression must save.
	minSavingDivisor = 8
	// skipFactor is the ratio of skipped bytes to sampled ones in a stream that does not shrink.
	skipFactor      = 32
	maxSkippedBytes = 4 << 20
)

// Backoff skips most of a stream while its samples hardly shrink, as when it consists of frames that are already compressed.
// Its zero value skips nothing.
type Backoff struct{ remainingBytes int }

// ShouldCompress reports whether to compress the next byteCount bytes, and then call RecordResult.
func (b *Backoff) ShouldCompress(byteCount int) bool {
	if byteCount > b.remainingBytes {
		b.remainingBytes = 0
		return true
	}
	b.remainingBytes -= byteCount
	return false
}

// RecordResult takes the sizes before and after compression.
func (b *Backoff) RecordResult(inputBytes, outputBytes int) {
	if outputBytes > inputBytes-inputBytes/minSavingDivisor {
		b.remainingBytes = min(skipFactor*inputBytes, maxSkippedBytes)
	}
}
