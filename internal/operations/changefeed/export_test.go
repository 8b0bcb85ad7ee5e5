package changefeed

import "testing"

// SetFullGenerationChangeCount replaces fullGenerationChangeCount for a test that is not parallel.
func SetFullGenerationChangeCount(t *testing.T, count uint32) {
	previous := fullGenerationChangeCount
	fullGenerationChangeCount = count
	t.Cleanup(func() { fullGenerationChangeCount = previous })
}
