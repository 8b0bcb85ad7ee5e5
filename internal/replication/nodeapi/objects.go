package nodeapi

import "github.com/curlew-grid/tierkv/internal/storage/manifest"

// GetObjectName returns the name of a referenced object, which may have been adopted from another cluster.
func (s *Services) GetObjectName(id manifest.ObjectID) string {
	return id.GetName(s.Host.GetSystemState().GetObjectCluster(id.GCEpoch))
}
