package system

// BucketFindings is what the collector's last comparison of the manifests with the bucket found wrong.
type BucketFindings struct {
	// LostObjectCount counts the referenced objects that are missing or truncated, and that no replica could rebuild.
	LostObjectCount int    `cbor:"1,keyasint,omitempty"`
	FirstLostObject string `cbor:"2,keyasint,omitempty"`
	// IsVersioned means that the bucket keeps the objects that the collector deletes.
	IsVersioned bool `cbor:"3,keyasint,omitempty"`
}
