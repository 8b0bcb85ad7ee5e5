package gc

import "testing"

// SetSegmentLength applies to the nodes that the test starts. The test must not be parallel.
func SetSegmentLength(t *testing.T, length int) {
	previous := segmentLength
	segmentLength = length
	t.Cleanup(func() { segmentLength = previous })
}
