package system

import "github.com/curlew-grid/tierkv/internal/storage/manifest"

// BucketFindings is what the collector's last comparison of the manifests with the bucket found wrong.
type BucketFindings struct {
	// LostObjectCount counts the referenced objects that are missing or truncated, and that no replica could rebuild.
	LostObjectCount int    `cbor:"1,keyasint,omitempty"`
	FirstLostObject string `cbor:"2,keyasint,omitempty"`
	// IsVersioned means that the bucket keeps the objects that the collector deletes.
	IsVersioned bool `cbor:"3,keyasint,omitempty"`
	// LostObjects lists the first MaxListedObjectCount of the lost objects, so that no node drops their hot copies.
	LostObjects []manifest.ObjectID `cbor:"4,keyasint,omitempty" since:"6"`
}

// MaxListedObjectCount keeps BucketFindings small, since every node gets the system state.
const MaxListedObjectCount = 256
