package rangestate

import "github.com/curlew-grid/tierkv/internal/replication/system"

// RestoreFence is a range's own record of whether a restore is in progress. While it is active, the range applies no
// write and serves no read, whatever its leader knows of the system range.
type RestoreFence struct {
	// SystemVersion names the system state that IsActive comes from.
	SystemVersion system.Version `cbor:"1,keyasint,omitempty"`
	IsActive      bool           `cbor:"2,keyasint,omitempty"`
}

// NewRestoreFence returns the record that corresponds to state.
func NewRestoreFence(state *system.State) RestoreFence {
	return RestoreFence{SystemVersion: state.Version, IsActive: state.Restore.IsActive()}
}

// SelectNewer returns the record with the higher SystemVersion, so that a delayed one has no effect.
func (f RestoreFence) SelectNewer(other RestoreFence) RestoreFence {
	if other.SystemVersion > f.SystemVersion {
		return other
	}
	return f
}

// Fence raises State.RecoveryCount, so the range refuses every command that was built with an earlier count.
type Fence struct {
	// Restore replaces State.RestoreFence if it is newer.
	Restore RestoreFence `cbor:"1,keyasint,omitzero"`
}

func (s *State) applyFence(fence *Fence) {
	s.RecoveryCount++
	s.RestoreFence = s.RestoreFence.SelectNewer(fence.Restore)
}
