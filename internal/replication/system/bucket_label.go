package system

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// FormatBucketLabelName returns the name of a label object. Only its existence matters.
func FormatBucketLabelName(clusterID keyspace.ClusterID, label Token) string {
	return fmt.Sprintf("%s/label-%x", clusterID, label[:])
}

// GetBucketLabelName returns the object that tells the cluster's bucket from any other, or "" until a node has stored one.
func (s *State) GetBucketLabelName() string {
	if s.BucketLabel == (Token{}) {
		return ""
	}
	return FormatBucketLabelName(s.ClusterID, s.BucketLabel)
}
