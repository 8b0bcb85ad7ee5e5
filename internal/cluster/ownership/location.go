package ownership

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Location is where a node runs. The lock on a data directory excludes a second process only at the same location.
type Location struct {
	Address string `cbor:"1,keyasint"`
	// Directory names the host and the path of the data directory.
	Directory string `cbor:"2,keyasint,omitempty"`
}

// locationRecord is the value of Options.Save.
type locationRecord struct {
	Location Location `cbor:"1,keyasint"`
	// IsMoved is set from a change of Location until the node learns that its history is the owner.
	IsMoved bool `cbor:"2,keyasint,omitempty"`
	// PendingEpoch was chosen at the last move whose join addresses named no recorded member.
	PendingEpoch system.AddressEpoch `cbor:"3,keyasint,omitempty"`
	// FormerAddress is the address before the first of those changes, until the node has had a lease.
	FormerAddress string `cbor:"6,keyasint,omitempty"`
	// StartCount counts the starts without IsMoved, so a copy's is lower than that of an original that has run since.
	StartCount uint64 `cbor:"7,keyasint,omitempty"`
	// MarkerSequence names the last copy marker that this directory may have stored.
	MarkerSequence system.OwnerSequence `cbor:"8,keyasint,omitempty"`
}

// GetAddressEpoch returns this node's epoch in state.
func (g *Guard) GetAddressEpoch(state *system.State) system.AddressEpoch {
	return state.GetAddressEpoch(g.options.NodeID, g.options.Location.Address, g.pendingEpoch)
}

// HideFormerAddresses returns state without the addresses that the node must neither contact nor give to a client.
func (g *Guard) HideFormerAddresses(state *system.State) *system.State {
	return state.HideAddressesBefore(g.GetAddressEpoch(state))
}

// IsMoved reports whether the node's location has changed since it last knew that its history is the owner.
func (g *Guard) IsMoved() bool { return g.isMoved.Load() }

// mayLoseTakeover reports whether the node has moved, and has had no lease since, so that its original may still win.
func (g *Guard) mayLoseTakeover() bool {
	return g.IsMoved() && !g.hasHadLease.Load() && g.CheckLease() != nil
}

// IsProvisional implements peer.Options.IsProvisional.
func (g *Guard) IsProvisional() bool { return g.formerAddress != "" && g.mayLoseTakeover() }

// IsDetached reports whether the other addresses that the data directory holds may be former ones.
func (g *Guard) IsDetached() bool { return g.isMoved.Load() && g.pendingEpoch > 0 }

// updateLocation loads the record, and replaces it unless the original of a moved node has run.
func (g *Guard) updateLocation() error {
	record, err := g.loadLocation()
	if err != nil {
		return fmt.Errorf("read the node's last location: %w", err)
	}
	hasChanged := record.Location != g.options.Location
	g.pendingEpoch, g.startCount, g.markerSequence = record.PendingEpoch, record.StartCount, record.MarkerSequence
	g.isMoved.Store(record.IsMoved || hasChanged)
	g.hasRunWithoutLease = record.IsMoved && record.FormerAddress != ""
	if g.formerAddress = record.FormerAddress; hasChanged && (!record.IsMoved || record.FormerAddress == "") {
		g.formerAddress = record.Location.Address
	}
	if !g.IsMoved() {
		g.startCount++
		return g.saveLocation()
	}
	var evidence *originalEvidence
	isDetached := false
	if hasChanged {
		if evidence, isDetached, err = g.findRunningOriginal(record.Location.Address); err != nil {
			return err
		}
	}
	if evidence == nil && g.formerAddress != "" {
		if evidence, err = g.awaitOrderWithOriginal(); err != nil {
			return err
		}
	}
	if evidence != nil {
		return g.recordStaleCopy(evidence, record)
	} else if !hasChanged {
		return g.saveLocation()
	}
	if err := g.options.OnMove(record.Location); err != nil {
		return err
	}
	if isDetached {
		g.pendingEpoch = g.options.GetSystemState().GetNextAddressEpoch()
	}
	g.options.Logger.Info("the node has moved", "from", record.Location, "ignores_recorded_addresses", isDetached)
	return g.saveLocation()
}

// CheckUnmoved fails if Open would take the node for a moved one. It uses only NodeID, Location, GetSystemState and Saved.
func CheckUnmoved(options Options) error {
	record, err := (&Guard{options: options}).loadLocation()
	switch last := record.Location; {
	case err != nil:
		return fmt.Errorf("read the node's last location: %w", err)
	case last != options.Location:
		return fmt.Errorf("node %d last ran at address %q in directory %q", options.NodeID, last.Address, last.Directory)
	case record.IsMoved:
		return fmt.Errorf("node %d was stopped before its last move had ended", options.NodeID)
	}
	return nil
}

func (g *Guard) loadLocation() (record locationRecord, err error) {
	if g.options.Saved != nil {
		err = codec.Unmarshal(g.options.Saved, &record)
		return record, err
	}
	// Neither a new node nor version 1 of the data directory has a record.
	record.Location = g.options.Location
	if node, isMember := g.options.GetSystemState().FindNode(g.options.NodeID); isMember {
		record.Location.Address = node.Address
	}
	return record, nil
}

func (g *Guard) buildLocationRecord() locationRecord {
	record := locationRecord{
		Location: g.options.Location, IsMoved: g.isMoved.Load(), PendingEpoch: g.pendingEpoch,
		StartCount: g.startCount, MarkerSequence: g.markerSequence,
	}
	if record.IsMoved && !g.hasHadLease.Load() {
		record.FormerAddress = g.formerAddress
	}
	return record
}

func (g *Guard) saveLocation() error { return g.options.Save(codec.Marshal(g.buildLocationRecord())) }
