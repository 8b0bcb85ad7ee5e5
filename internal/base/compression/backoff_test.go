package compression

import "testing"

func TestBackoffSamplesOnlyStreamsThatDoNotShrink(t *testing.T) {
	const blockBytes, blockCount = 16_000, 10 * (skipFactor + 1)
	var backoff Backoff
	for _, phase := range []struct{ outputBytes, expectedCount int }{{8000, blockCount}, {15_000, 10}, {8000, blockCount}} {
		compressedCount := 0
		for range blockCount {
			if backoff.ShouldCompress(blockBytes) {
				compressedCount++
				backoff.RecordResult(blockBytes, phase.outputBytes)
			}
		}
		if compressedCount != phase.expectedCount {
			t.Errorf("compressed %d blocks that shrink to %d bytes, expected %d", compressedCount, phase.outputBytes, phase.expectedCount)
		}
	}
}
