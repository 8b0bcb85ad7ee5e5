package manifest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// ObjectID identifies a data object. One ID has one content, for ever.
type ObjectID struct {
	// GCEpoch is the newest epoch that the uploading node knew. It decides when the object may be committed and when it may be deleted.
	GCEpoch keyspace.GCEpoch `cbor:"1,keyasint,omitempty"`
	Random  [16]byte         `cbor:"2,keyasint"`
}

// NewObjectID returns an ID that has never been used.
func NewObjectID(epoch keyspace.GCEpoch, random *rand.Rand) ObjectID {
	id := ObjectID{GCEpoch: epoch}
	binary.LittleEndian.PutUint64(id.Random[:8], random.Uint64())
	binary.LittleEndian.PutUint64(id.Random[8:], random.Uint64())
	return id
}

// String returns the last element of the object's name. The random part is first, so that S3 can partition the load by prefix.
func (id ObjectID) String() string { return string(id.appendText(nil)) }

func (id ObjectID) appendText(text []byte) []byte {
	return strconv.AppendUint(append(hex.AppendEncode(text, id.Random[:]), '-'), uint64(id.GCEpoch), 10)
}

// GetName returns the object's name in the bucket.
func (id ObjectID) GetName(clusterID keyspace.ClusterID) string {
	var buffer [128]byte
	return string(id.appendText(appendObjectPrefix(buffer[:0], clusterID)))
}

// Compare orders IDs by epoch and then by their random part.
func (id ObjectID) Compare(other ObjectID) int {
	return cmp.Or(cmp.Compare(id.GCEpoch, other.GCEpoch), bytes.Compare(id.Random[:], other.Random[:]))
}

// GetObjectPrefix returns the prefix of the names of a cluster's data objects.
func GetObjectPrefix(clusterID keyspace.ClusterID) string {
	return string(appendObjectPrefix(nil, clusterID))
}

func appendObjectPrefix(text []byte, clusterID keyspace.ClusterID) []byte {
	return append(hex.AppendEncode(text, clusterID[:]), "/data/"...)
}

// ParseObjectID is the inverse of ObjectID.String. It accepts no other spelling of an ID.
func ParseObjectID(text string) (ObjectID, error) {
	randomText, epochText, _ := strings.Cut(text, "-")
	random, randomErr := hex.DecodeString(randomText)
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	id := ObjectID{GCEpoch: keyspace.GCEpoch(epoch)}
	copy(id.Random[:], random)
	if randomErr != nil || epochErr != nil || id.String() != text {
		return ObjectID{}, fmt.Errorf("object ID %q is not 32 hexadecimal digits, a hyphen and a GC epoch", text)
	}
	return id, nil
}
