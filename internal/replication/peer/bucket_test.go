package peer

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestWitnessObjectTruncatedAfterListingHoldsNoEvidence(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, _, _ *testNode) {
		prefix := a.formatPrefix(a.id)
		listed := objstore.ObjectInfo{Name: prefix + witnessNamePrefix + "2", Size: witnessObjectSize}
		err := cluster.bucket.Put(listed.Name, encodeWitnessObject(a.getPosition())[:witnessObjectSize-1], time.Time{})
		if err == nil {
			err = a.verifyRecord(listed, prefix)
		}
		cluster.requireTrue(err == nil, "verifyRecord returned %v, which every retry would repeat", err)
	})
}
