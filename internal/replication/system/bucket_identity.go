package system

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/version"
)

const (
	// maxEndpointCount bounds the state. A node whose endpoint is dropped has it confirmed again.
	maxEndpointCount = 1024
	maxEndpointSize  = 1024
)

// BucketIdentity tells the cluster's bucket from a copy, which has its label too.
type BucketIdentity struct {
	// Endpoints are known to lead to the cluster's bucket, oldest first. Each includes the bucket's name.
	Endpoints []string `cbor:"1,keyasint,omitempty"`
	// IsRolledBack is set from when the bucket has shown an earlier ownership token until an operator accepts a bucket.
	IsRolledBack bool `cbor:"2,keyasint,omitempty"`
	// AcceptCount counts the times that an operator has accepted a bucket.
	AcceptCount uint64 `cbor:"210,keyasint,omitempty" since:"6"`
}

// PermitsEndpoint is true for every endpoint until the first is recorded.
func (b BucketIdentity) PermitsEndpoint(endpoint string) bool {
	return len(b.Endpoints) == 0 || slices.Contains(b.Endpoints, endpoint)
}

// ChangeBucket changes State.Bucket.
type ChangeBucket struct {
	// Endpoint is added if WitnessEndpoint, which leads to the same bucket, is still permitted.
	Endpoint        string `cbor:"1,keyasint,omitempty"`
	WitnessEndpoint string `cbor:"2,keyasint,omitempty"`
	// IsAccepted makes Endpoint the only one, and clears BucketIdentity.IsRolledBack. Only an operator sets it.
	IsAccepted bool `cbor:"3,keyasint,omitempty"`
	// IsRolledBack only sets that field of BucketIdentity.
	IsRolledBack bool `cbor:"4,keyasint,omitempty"`
	// AcceptCount is that of the BucketIdentity that a node has read. Its change has no effect after a later acceptance (I17).
	AcceptCount uint64 `cbor:"210,keyasint,omitempty" since:"6"`
}

func (s *State) changeBucket(change *ChangeBucket) error {
	switch endpoints := s.Bucket.Endpoints; {
	case !change.IsAccepted && change.AcceptCount != s.Bucket.AcceptCount:
		return nil
	case change.IsRolledBack:
		s.Bucket.IsRolledBack = true
	case change.Endpoint == "" || len(change.Endpoint) > maxEndpointSize:
		return fmt.Errorf("the endpoint has %d bytes, expected 1 to %d", len(change.Endpoint), maxEndpointSize)
	case change.IsAccepted:
		s.Bucket = BucketIdentity{Endpoints: []string{change.Endpoint}, AcceptCount: s.Bucket.AcceptCount}
		if s.GetClusterVersion() >= version.Cluster6 {
			s.Bucket.AcceptCount++
		}
	case slices.Contains(endpoints, change.Endpoint):
		return nil
	case !s.Bucket.PermitsEndpoint(change.WitnessEndpoint):
		return errors.New("the endpoint of the witness is not permitted")
	default:
		s.Bucket.Endpoints = append(slices.Clone(endpoints[max(0, len(endpoints)+1-maxEndpointCount):]), change.Endpoint)
	}
	s.Version++
	return nil
}
