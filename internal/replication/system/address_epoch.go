package system

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// AddressEpoch grows when a whole cluster is moved or copied to new addresses.
// A node uses no address that was recorded in an earlier epoch than its own, since an original may run there (I14).
type AddressEpoch uint32

// GetAddressEpoch returns the epoch of the process that runs node id at address.
// That is at least pendingEpoch until the state has recorded the address, and then the recorded epoch.
func (s *State) GetAddressEpoch(id keyspace.NodeID, address string, pendingEpoch AddressEpoch) AddressEpoch {
	node, _ := s.FindNode(id)
	if node.Address == address {
		return node.AddressEpoch
	}
	return max(node.AddressEpoch, pendingEpoch)
}

// GetNextAddressEpoch returns an epoch above that of every node.
func (s *State) GetNextAddressEpoch() (next AddressEpoch) {
	for _, node := range s.Nodes {
		next = max(next, node.AddressEpoch+1)
	}
	return next
}

// HideAddressesBefore returns a copy of the state in which the addresses of earlier epochs are empty.
func (s *State) HideAddressesBefore(epoch AddressEpoch) *State {
	filtered := *s
	filtered.Nodes = slices.Clone(s.Nodes)
	for i, node := range filtered.Nodes {
		if node.AddressEpoch < epoch {
			filtered.Nodes[i].Address = ""
		}
	}
	return &filtered
}
