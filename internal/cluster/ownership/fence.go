package ownership

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Each fence is an object whose name is its content, so no truncated put or corrupt body can hide it, and no renewal
// replaces it. The owner record repeats it before the recovery proceeds, so only a reader without an intact record lists them.
const (
	successorFencePrefix = "successor-"
	lostNodeFenceFormat  = "lost-%d"
	rebuildFenceFormat   = "rebuild-%d"
	// unownedFenceName preserves the absence of the owner record, if a successor's fence or a truncated put ends it.
	unownedFenceName = "unowned"
)

// GetFencePrefix returns the prefix of a cluster's fences. They are beside the nodes' records, since a return to
// snapshots of all disks deletes both.
func GetFencePrefix(clusterID keyspace.ClusterID) string {
	return "nodes/" + clusterID.String() + "/fence-"
}

// listFenceNames returns the names of the record's fences, without GetFencePrefix.
func (r *ownerRecord) listFenceNames() (names []string) {
	if r.Successor != (keyspace.ClusterID{}) {
		names = append(names, successorFencePrefix+r.Successor.String())
	}
	for _, nodeID := range r.LostNodes {
		names = append(names, fmt.Sprintf(lostNodeFenceFormat, nodeID))
	}
	if r.RebuildCount > 0 {
		names = append(names, fmt.Sprintf(rebuildFenceFormat, r.RebuildCount))
	}
	return names
}

// addFence is the inverse of listFenceNames. Of two concurrent recoveries, it selects the lower successor.
func (r *ownerRecord) addFence(name string) {
	var nodeID keyspace.NodeID
	var rebuildCount uint32
	if text, isSuccessor := strings.CutPrefix(name, successorFencePrefix); isSuccessor {
		id, err := hex.DecodeString(text)
		if err == nil && len(id) == len(r.Successor) &&
			(r.Successor == keyspace.ClusterID{} || bytes.Compare(id, r.Successor[:]) < 0) {
			r.Successor = keyspace.ClusterID(id)
		}
	} else if _, err := fmt.Sscanf(name, lostNodeFenceFormat, &nodeID); err == nil {
		r.LostNodes = append(r.LostNodes, nodeID)
	} else if _, err := fmt.Sscanf(name, rebuildFenceFormat, &rebuildCount); err == nil {
		r.RebuildCount = max(r.RebuildCount, rebuildCount)
	} else if name == unownedFenceName {
		r.hasUnownedFence = true
	}
}

// storeFences stores those fences of record that the bucket lacks.
func (s clientSource) storeFences(clusterID keyspace.ClusterID, record ownerRecord) error {
	stored, err := readFences(s, clusterID)
	if err != nil {
		return err
	}
	storedNames := stored.listFenceNames()
	for _, name := range record.listFenceNames() {
		if slices.Contains(storedNames, name) {
			continue
		}
		if err := s.objects.PutVerified(s.priority, GetFencePrefix(clusterID)+name, []byte{0}, s.getDeadline()); err != nil {
			return err
		}
	}
	return nil
}

// FindSuccessor returns the cluster that has fenced clusterID, or zero.
func FindSuccessor(
	objects *objstore.Client, clusterID keyspace.ClusterID, deadline time.Time,
) (keyspace.ClusterID, error) {
	record, err := readStoredRecord(objects, clusterID, deadline)
	return record.Successor, err
}

func newRecoverySource(objects *objstore.Client, deadline time.Time) clientSource {
	return clientSource{objects, objstore.PriorityUpload, func() time.Time { return deadline }}
}

// readStoredRecord returns a substitute for a record that is absent or damaged.
func readStoredRecord(objects *objstore.Client, clusterID keyspace.ClusterID, deadline time.Time) (ownerRecord, error) {
	return readRecordOrSubstitute(newRecoverySource(objects, deadline), clusterID)
}

// IsUnowned reports whether a cluster's owner record is absent, or was when a recovery fenced it.
func IsUnowned(objects *objstore.Client, clusterID keyspace.ClusterID, deadline time.Time) (bool, error) {
	record, err := readStoredRecord(objects, clusterID, deadline)
	if err != nil {
		return false, err
	} else if record.IsUnowned || record.Successor == (keyspace.ClusterID{}) {
		return record.IsUnowned, nil
	}
	_, err = objects.GetAttributes(objstore.PriorityRead, GetFencePrefix(clusterID)+unownedFenceName, deadline)
	return err == nil, ignoreNotFound(err)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	}
	return err
}

// FenceCluster stores a token that is foreign to every history of clusterID, which then deletes nothing and stops.
// It returns the cluster that has fenced it first, which need not be successor.
func FenceCluster(
	objects *objstore.Client, clusterID, successor keyspace.ClusterID, deadline time.Time,
) (keyspace.ClusterID, error) {
	source, name := newRecoverySource(objects, deadline), GetObjectName(clusterID)
	for {
		// The version is read first, so a record that is replaced in between fails the conditional put.
		attributes, err := objects.GetAttributes(source.priority, name, deadline)
		if ignoreNotFound(err) != nil {
			return keyspace.ClusterID{}, err
		}
		stored, err := readRecordOrSubstitute(source, clusterID)
		if err == nil && stored.IsUnowned {
			err = objects.PutVerified(source.priority, GetFencePrefix(clusterID)+unownedFenceName, []byte{0}, deadline)
		}
		if err != nil {
			return keyspace.ClusterID{}, err
		}
		fence := ownerRecord{Token: system.OwnerToken{Sequence: math.MaxUint64}, Successor: successor}
		isFenced := stored.Successor != keyspace.ClusterID{}
		if isFenced {
			fence.Successor = stored.Successor
		}
		if err := source.storeFences(clusterID, fence); err != nil || isFenced && !stored.isSubstitute {
			return stored.Successor, err
		}
		err = objects.PutIfVersion(source.priority, name, encodeRecord(fence), attributes.Version, deadline)
		if err != nil && !errors.Is(err, objstore.ErrConflict) {
			return keyspace.ClusterID{}, err
		}
	}
}
