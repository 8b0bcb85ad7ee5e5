// Package deletion decides whether a cluster may delete an object. Every deletion by a node passes Authorize, which
// needs only the object's name, so no caller can forget a check or describe the object wrongly.
package deletion

import (
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/overflow"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

var (
	// ErrPaused is the refusal during gc_paused.
	ErrPaused = errors.New("garbage collection is paused by the setting gc_paused")
	// ErrPinned is the refusal for an object that the original of a moved cluster may still need (I14).
	ErrPinned = errors.New("it is pinned, since all nodes have moved or rebooted")
	// ErrUnknownObject is the refusal for a name that CheckObject has no rule for.
	ErrUnknownObject = errors.New("it is of no kind that this cluster deletes")
)

// Rules is the part of the system state that restricts deletions.
type Rules struct {
	IsPaused bool `cbor:"1,keyasint,omitempty"`
	// ClusterIDs are those whose objects the cluster owns.
	ClusterIDs []keyspace.ClusterID `cbor:"2,keyasint,omitempty"`
	// PinnedEpoch is zero without a pin.
	PinnedEpoch keyspace.GCEpoch `cbor:"3,keyasint,omitempty"`
	// PinnedTime is system.State.GetPinnedTime.
	PinnedTime int64 `cbor:"4,keyasint,omitempty"`
}

// GetRules returns the rules of state.
func GetRules(state *system.State) Rules {
	return Rules{
		IsPaused: state.Settings.GCPaused, ClusterIDs: state.ListObjectClusters(),
		PinnedEpoch: state.PinnedEpoch, PinnedTime: state.GetPinnedTime(),
	}
}

// Authorize fails unless all of names may be deleted. The rules must be newer than the renewal of the ownership token
// that precedes the request, since a takeover sets its pin before its first token.
func (r Rules) Authorize(names []string) error {
	if r.IsPaused {
		return ErrPaused
	}
	for _, name := range names {
		if err := r.CheckObject(name); err != nil {
			return fmt.Errorf("object %q may not be deleted: %w", name, err)
		}
	}
	return nil
}

// CheckObject returns ErrPinned, ErrUnknownObject or nil. A caller uses it to leave out what Authorize would refuse.
func (r Rules) CheckObject(name string) error {
	for _, clusterID := range r.ClusterIDs {
		precedesPin, isKnown := r.classifyObject(clusterID, name)
		if isKnown && precedesPin && r.PinnedEpoch != 0 {
			return ErrPinned
		} else if isKnown {
			return nil
		}
	}
	return ErrUnknownObject
}

// classifyObject has one case for each kind of object that a cluster deletes. An object whose name does not show its
// age may precede the pin.
func (r Rules) classifyObject(clusterID keyspace.ClusterID, name string) (precedesPin, isKnown bool) {
	if text, isData := strings.CutPrefix(name, manifest.GetObjectPrefix(clusterID)); isData {
		id, err := manifest.ParseObjectID(text)
		return id.GCEpoch <= r.PinnedEpoch, err == nil
	}
	if strings.HasPrefix(name, overflow.GetPrefix(clusterID)) || snapshotstore.IsDeletableName(clusterID, name) {
		return true, true
	}
	if pointID, isPoint := recoverypoint.ParsePointID(clusterID, name); isPoint {
		return pointID <= r.PinnedEpoch, true
	}
	uploadTime, isChange := changeindex.ParseUploadTime(clusterID, name)
	// The name of an object can be ahead of its upload by the error of the clocks.
	return uploadTime.Add(-quorumclock.MaxError).UnixNano() <= r.PinnedTime, isChange
}
