package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/version"
)

// CallerVersion is the request of a method whose caller stores or passes on replicated state. A caller of another
// cluster version would drop the fields that it does not know.
type CallerVersion struct {
	// Cluster is zero before cluster version 3.
	Cluster int `cbor:"1,keyasint,omitempty"`
}

// GetCallerVersion returns the version of this binary.
func GetCallerVersion() CallerVersion { return CallerVersion{Cluster: version.Cluster} }

// CheckEqual fails unless the caller has the cluster version of this binary.
func (v CallerVersion) CheckEqual() error {
	if v == GetCallerVersion() {
		return nil
	}
	return kv.NewError(kv.StatusInvalid, "the command does not have the nodes' cluster version %d; run it with their tierkv binary", version.Cluster)
}
