package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// CallerVersion is the request of a method whose caller stores or passes on replicated state. A caller that lacks
// the active cluster version would drop the fields that it does not know.
type CallerVersion struct {
	// Cluster is the oldest cluster version that the caller supports. It is zero before version 3.
	Cluster int `cbor:"1,keyasint,omitempty"`
	// NewestCluster is zero before version 4.
	NewestCluster int `cbor:"2,keyasint,omitempty"`
}

// GetCallerVersion returns the versions of this binary.
func GetCallerVersion() CallerVersion {
	return CallerVersion{Cluster: version.PreviousCluster, NewestCluster: version.Cluster}
}

// CheckSupport fails unless the caller supports the active cluster version.
func (v CallerVersion) CheckSupport(active *version.Active) error {
	if err := active.CheckSender("the command", v.Cluster, v.NewestCluster); err != nil {
		return kv.NewError(kv.StatusInvalid, "%v; run the command with a tierkv binary of the nodes' cluster version", err)
	}
	return nil
}
