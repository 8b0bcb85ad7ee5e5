package system

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// unrecordedClusterVersion is the last cluster version without State.ClusterVersion.
const unrecordedClusterVersion = 3

// FinalizeVersion raises the active cluster version. It is refused during a restore or recovery, or if a member is not in MarkedNodes.
type FinalizeVersion struct {
	ClusterVersion int `cbor:"1,keyasint"`
	// MarkedNodes have marked their data directories, so that no release without ClusterVersion starts on them.
	MarkedNodes []keyspace.NodeID `cbor:"2,keyasint"`
}

// GetClusterVersion returns the active cluster version.
func (s *State) GetClusterVersion() int { return cmp.Or(s.ClusterVersion, unrecordedClusterVersion) }

// RaiseClusterVersion modifies a state that is not shared yet. It ignores a clusterVersion that is not above the active one.
func (s *State) RaiseClusterVersion(clusterVersion int) {
	if clusterVersion > s.GetClusterVersion() {
		s.ClusterVersion = clusterVersion
	}
}

// CheckNoRestoreOrRecovery fails while one is unfinished. A command of the previous release may be running it.
func (s *State) CheckNoRestoreOrRecovery() error {
	if !s.Restore.IsActive() && (s.Recovery.Pin.IsActive() || s.Recovery.Pin.IsForRanges) {
		return errors.New("a recovery is unfinished; if `tierkv recover` has stopped, run it again")
	}
	return s.Restore.CheckInactive()
}

func (s *State) finalizeVersion(command *FinalizeVersion) error {
	if command.ClusterVersion <= s.GetClusterVersion() {
		return nil
	}
	if err := s.CheckNoRestoreOrRecovery(); err != nil {
		return err
	}
	for _, node := range s.Nodes {
		if node.HasAddress() && !slices.Contains(command.MarkedNodes, node.ID) {
			return fmt.Errorf("node %d became a member during the finalization of cluster version %d; repeat the command",
				node.ID, command.ClusterVersion)
		}
	}
	s.ClusterVersion = command.ClusterVersion
	s.Version++
	return nil
}
