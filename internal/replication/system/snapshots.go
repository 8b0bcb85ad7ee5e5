package system

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
)

// MaxSnapshotCount bounds the system state, which every node receives whole.
const MaxSnapshotCount = 256

// Snapshots is the part of the state that named snapshots change. The bucket records them too, since a recovery can
// return this part to an earlier time.
type Snapshots struct {
	// Published is ordered by publication or adoption.
	Published []snapshotmeta.Descriptor `cbor:"1,keyasint,omitempty"`
	// AttemptID is zero unless an attempt is in progress. A collection cycle deletes nothing until that attempt has ended.
	AttemptID snapshotmeta.ID `cbor:"2,keyasint,omitempty"`
	// ChangeVersion is State.Version after the last change of AttemptID or of the members of Published.
	ChangeVersion Version `cbor:"3,keyasint,omitempty"`
	// RetainedBytes is the size of the objects that a snapshot, but no range, referenced in the last collection cycle.
	RetainedBytes int64 `cbor:"4,keyasint,omitempty"`
}

// FindByName returns the published snapshot with the given name.
func (s *Snapshots) FindByName(name string) (snapshotmeta.Descriptor, bool) {
	if index := slices.IndexFunc(s.Published, func(snapshot snapshotmeta.Descriptor) bool { return snapshot.Name == name }); index >= 0 {
		return s.Published[index], true
	}
	return snapshotmeta.Descriptor{}, false
}

// FindByID returns the published snapshot with the given ID.
func (s *Snapshots) FindByID(id snapshotmeta.ID) (snapshotmeta.Descriptor, bool) {
	if index := slices.IndexFunc(s.Published, func(snapshot snapshotmeta.Descriptor) bool { return snapshot.ID == id }); index >= 0 {
		return s.Published[index], true
	}
	return snapshotmeta.Descriptor{}, false
}

// SnapshotCommand changes Snapshots. Exactly one variant is set.
type SnapshotCommand struct {
	// ReadVersion is the State.Version that the proposer has read. Every variant but SetUsage is refused if Snapshots has
	// changed since, or the system range has been rebuilt.
	ReadVersion Version `cbor:"1,keyasint,omitempty"`
	// SetAttempt ends the attempt in progress, and begins another unless the ID is zero.
	SetAttempt *snapshotmeta.ID `cbor:"2,keyasint,omitzero"`
	// Publish ends the attempt with the snapshot's ID.
	Publish *snapshotmeta.Descriptor `cbor:"3,keyasint,omitempty"`
	// Adopt adds a snapshot that the bucket shows as published.
	Adopt    *snapshotmeta.Descriptor `cbor:"4,keyasint,omitempty"`
	Remove   snapshotmeta.ID          `cbor:"5,keyasint,omitempty"`
	SetUsage *SnapshotUsage           `cbor:"6,keyasint,omitzero"`
}

// SnapshotUsage holds the values of Snapshots.RetainedBytes and snapshotmeta.Descriptor.RetainedBytes.
type SnapshotUsage struct {
	TotalBytes int64                     `cbor:"1,keyasint,omitempty"`
	Bytes      map[snapshotmeta.ID]int64 `cbor:"2,keyasint,omitempty"`
}

func (s *State) applySnapshotCommand(command *SnapshotCommand) error {
	snapshots := &s.Snapshots
	snapshots.Published = slices.Clone(snapshots.Published)
	if s.Version++; command.SetUsage != nil {
		snapshots.RetainedBytes = command.SetUsage.TotalBytes
		for i, snapshot := range snapshots.Published {
			snapshots.Published[i].RetainedBytes = command.SetUsage.Bytes[snapshot.ID]
		}
		return nil
	}
	if command.ReadVersion < snapshots.ChangeVersion || uint32(command.ReadVersion>>rebuildVersionBits) != s.CountRebuilds() {
		return fmt.Errorf("the snapshots have changed since version %d of the system state", command.ReadVersion)
	}
	snapshots.ChangeVersion = s.Version
	switch {
	case command.SetAttempt != nil:
		if snapshots.AttemptID = *command.SetAttempt; snapshots.AttemptID != 0 {
			return s.Restore.CheckInactive()
		}
	case command.Publish != nil:
		if command.Publish.ID != snapshots.AttemptID {
			return fmt.Errorf("attempt %s of snapshot %q has ended", command.Publish.ID, command.Publish.Name)
		}
		snapshots.AttemptID = 0
		return snapshots.addSnapshot(*command.Publish)
	case command.Adopt != nil:
		return snapshots.addSnapshot(*command.Adopt)
	case command.Remove != 0:
		snapshots.Published = slices.DeleteFunc(snapshots.Published, func(snapshot snapshotmeta.Descriptor) bool { return snapshot.ID == command.Remove })
		if len(snapshots.Published) == 0 {
			snapshots.Published, snapshots.RetainedBytes = nil, 0
		}
	default:
		return errors.New("snapshot command has no known variant")
	}
	return nil
}

func (s *Snapshots) addSnapshot(snapshot snapshotmeta.Descriptor) error {
	if _, isFound := s.FindByID(snapshot.ID); isFound || snapshot.ID == 0 {
		return fmt.Errorf("snapshot ID %s is zero or in use", snapshot.ID)
	}
	s.Published = append(s.Published, snapshot)
	return nil
}
