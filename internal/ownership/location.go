package ownership

import (
	"fmt"
	"maps"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/system"
)

// expiryInterval is the time between checks whether former addresses are still needed.
const expiryInterval = 2 * time.Second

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
	// FormerAddresses are where the members ran before the whole cluster moved or was copied.
	// The originals may start there again.
	FormerAddresses map[keyspace.NodeID]string `cbor:"3,keyasint,omitempty"`
}

// IsFormerAddress reports whether the node must neither contact nodeID at address nor give that address to a client.
func (g *Guard) IsFormerAddress(nodeID keyspace.NodeID, address string) bool {
	former, isFound := g.saved.Load().FormerAddresses[nodeID]
	return isFound && former == address
}

// updateLocation loads the record, and replaces it unless the original of a moved node is running.
func (g *Guard) updateLocation() error {
	options, state := &g.options, g.options.GetSystemState()
	record := locationRecord{Location: options.Location}
	if options.Saved != nil {
		record = locationRecord{}
		if err := codec.Unmarshal(options.Saved, &record); err != nil {
			return fmt.Errorf("read the node's last location: %w", err)
		}
	} else if node, isMember := state.FindNode(options.NodeID); isMember {
		// Version 1 of the data directory has no record.
		record.Location.Address = node.Address
	}
	switch {
	case record.Location != options.Location:
		isDetached, err := g.checkOriginalStopped(record.Location.Address)
		if err != nil {
			return err
		}
		options.Logger.Info("the node has moved", "from", record.Location, "ignores_recorded_addresses", isDetached)
		record.Location, record.IsMoved = options.Location, true
		if isDetached {
			record.FormerAddresses = state.GetAddresses()
		}
	case options.Saved != nil:
		g.saved.Store(&record)
		return nil
	case options.IsNew && options.NodeID != system.FirstNodeID:
		record.FormerAddresses = g.fetchFormerAddresses()
	}
	g.saved.Store(&record)
	return options.Save(codec.Marshal(record))
}

// fetchFormerAddresses keeps a node that joins a partial copy away from the originals of the other nodes.
func (g *Guard) fetchFormerAddresses() map[keyspace.NodeID]string {
	deadline := g.options.Scheduler.Now().Add(probeTimeout)
	view, err := router.CallNode(g.options.Router, describeMember, 0, g.options.NodeID, deadline)
	if err != nil {
		g.options.Logger.Warn("cannot ask the cluster for its former addresses", "error", err)
	}
	return view.FormerAddresses
}

// expireFormerAddresses drops the former addresses that the system state has replaced.
// It drops all of them if a member at one belongs to this node's cluster, which then has not moved as a whole.
func (g *Guard) expireFormerAddresses() {
	for len(g.saved.Load().FormerAddresses) > 0 {
		former, current := g.saved.Load().FormerAddresses, g.options.GetSystemState().GetAddresses()
		remaining := maps.Clone(former)
		maps.DeleteFunc(remaining, func(id keyspace.NodeID, address string) bool { return current[id] != address })
		if len(remaining) > 0 && g.probeMembers(remaining).hasJoinedMemberAt(remaining) {
			remaining = nil
		}
		if len(remaining) < len(former) {
			// The peer connections must first receive the system state that current was read from.
			g.options.Scheduler.Sleep(tickInterval)
			g.editRecord(func(record *locationRecord) { record.FormerAddresses = remaining })
		}
		g.options.Scheduler.Sleep(expiryInterval)
	}
}

// editRecord applies an edit that a later process repeats if it is lost.
func (g *Guard) editRecord(edit func(*locationRecord)) {
	g.saveMutex.Lock()
	defer g.saveMutex.Unlock()
	record := *g.saved.Load()
	edit(&record)
	g.saved.Store(&record)
	if err := g.options.Save(codec.Marshal(record)); err != nil {
		g.options.Logger.Error("cannot save the node's location", "error", err)
	}
}
