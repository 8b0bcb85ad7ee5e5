package manifest

import "encoding/binary"

// Fingerprint stands for an ObjectID in large sets. Recovery points store it, so its definition must never change.
type Fingerprint uint64

// GetFingerprint returns 64 bits that depend on the whole ID.
func (id ObjectID) GetFingerprint() Fingerprint {
	random := binary.BigEndian.Uint64(id.Random[:8]) ^ binary.BigEndian.Uint64(id.Random[8:])
	return Fingerprint(random ^ uint64(id.GCEpoch))
}
