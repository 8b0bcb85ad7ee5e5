package ownership

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const checksumSize = 8

// GetObjectName returns the name of the object that holds a cluster's newest ownership token.
func GetObjectName(clusterID keyspace.ClusterID) string { return clusterID.String() + "/owner" }

// ownerRecord is the content of that object. NodeID and Address are those of its writer, for error messages.
type ownerRecord struct {
	Token   system.OwnerToken `cbor:"1,keyasint"`
	NodeID  keyspace.NodeID   `cbor:"2,keyasint"`
	Address string            `cbor:"3,keyasint"`
	// Successor is set by FenceCluster.
	Successor keyspace.ClusterID `cbor:"10,keyasint,omitzero"`
	// LostNodes and RebuildCount repeat the system state, for the nodes that cannot reach the system range.
	LostNodes    []keyspace.NodeID `cbor:"11,keyasint,omitempty"`
	RebuildCount uint32            `cbor:"12,keyasint,omitempty"`
	// Positions lets such a node find that its disk is an old copy. The values are results of Peers.EncodePosition.
	Positions map[keyspace.NodeID][]byte `cbor:"13,keyasint,omitempty"`
	// LastLeases lets a moved node ignore the claims of a directory that has lost.
	LastLeases map[keyspace.NodeID]lastLease `cbor:"14,keyasint,omitempty"`
	// IsRepair is set, from cluster version 4, if the record replaces a damaged one. A later damaged record can have the
	// same ETag, so a late put of this one can succeed again.
	IsRepair bool `cbor:"20,keyasint,omitempty"`
	// IsUnowned is set if no leader has stored a token since the object was absent. Only the fence of `recover range`
	// stores it, from cluster version 4.
	IsUnowned bool `cbor:"21,keyasint,omitempty"`

	// isSubstitute is set if the object is damaged or absent, and isAbsent in the second case.
	isSubstitute, isAbsent bool
	// hasUnownedFence is set in a substitute if the bucket has unownedFenceName.
	hasUnownedFence bool
}

// hasToken is false for a substitute without a backup.
func (r *ownerRecord) hasToken() bool { return r.Token != system.OwnerToken{} }

// describeFork says why a cluster for which the record is foreign stops.
func (r *ownerRecord) describeFork(clusterID keyspace.ClusterID) string {
	if r.Successor != (keyspace.ClusterID{}) {
		return fmt.Sprintf("`tierkv recover cluster` has given its objects to cluster %s. "+
			"Never start it again, and keep object %q", r.Successor, GetObjectName(clusterID))
	}
	evidence := fmt.Sprintf("object %q holds token %d of node %d at %q, which this cluster did not issue",
		GetObjectName(clusterID), r.Token.Sequence, r.NodeID, r.Address)
	if !r.hasToken() {
		evidence = "`tierkv recover range` has rebuilt the system range without this cluster"
	}
	// A backup that stays would replace the next damaged record with the abandoned token.
	deleted := fmt.Sprintf("the objects that start with %q", GetObjectName(clusterID))
	if len(r.listFenceNames()) > 0 {
		deleted += fmt.Sprintf(" or %q,", GetFencePrefix(clusterID))
	}
	return fmt.Sprintf("%s. If that cluster is permanently gone, delete %s and start this one again", evidence, deleted)
}

// encodeRecord does not use CRC-32C, because the store would then report one CRC-32C for all records.
func encodeRecord(record ownerRecord) []byte {
	data := append([]byte{version.Owner}, codec.Marshal(record)...)
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

func verifyChecksum(data []byte) error {
	end := len(data) - checksumSize
	if end < 1 || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return fmt.Errorf("%w: the owner record of %d bytes fails its checksum", codec.ErrCorrupt, len(data))
	}
	return nil
}

func decodeRecord(data []byte) (record ownerRecord, err error) {
	if err := verifyChecksum(data); err != nil {
		return record, err
	}
	if err := version.CheckFormat("the owner record", int(data[0]), version.Owner); err != nil {
		return record, err
	}
	err = codec.Unmarshal(data[1:len(data)-checksumSize], &record)
	return record, err
}
