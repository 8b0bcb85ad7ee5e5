package nodeapi

import "github.com/curlew-grid/tierkv/internal/base/keyspace"

// Divergence is a range in which the replicated state of Followers differs from that of Leader at one log index.
type Divergence struct {
	RangeID      keyspace.RangeID  `cbor:"1,keyasint"`
	Leader       keyspace.NodeID   `cbor:"2,keyasint"`
	Followers    []keyspace.NodeID `cbor:"3,keyasint"`
	ReplicaCount int               `cbor:"4,keyasint"`
}

// ListMinority returns the followers, or the leader if they are a majority.
func (d *Divergence) ListMinority() []keyspace.NodeID {
	if 2*len(d.Followers) > d.ReplicaCount {
		return []keyspace.NodeID{d.Leader}
	}
	return d.Followers
}
