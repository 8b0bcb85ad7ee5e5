package cold

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/table"
)

// Location is the block that holds a key's newest cold entry.
type Location struct {
	ObjectName string `cbor:"1,keyasint"`
	// Offset and Length are the block's extent in the object.
	Offset   int64 `cbor:"2,keyasint"`
	Length   int64 `cbor:"3,keyasint"`
	IsCached bool  `cbor:"4,keyasint,omitempty"`
}

// Locate is Get for an operator: it also returns where the entry is, and does not add its block to the cache.
func (r *Reader) Locate(m manifest.Manifest, key []byte, deadline time.Time) ([]byte, table.Presence, Location, error) {
	for reference := range m.FindReferences(key) {
		t := &reference.Table
		metadata, err := r.GetMetadata(*t, objstore.PriorityRead, deadline)
		if err != nil {
			return nil, table.Absent, Location{}, newReadError(reference, err)
		}
		block, isFound := metadata.FindBlock(key)
		if !isFound || !metadata.MayContainHash(table.HashKey(key)) {
			continue
		}
		request := r.newReadRequest(t, block.Offset, block.Length, objstore.PriorityRead)
		request.Verify = block.Verify
		location := Location{ObjectName: request.Name, Offset: request.Offset, Length: request.Length, IsCached: r.isBlockCached(t, block)}
		var stored []byte
		if location.IsCached {
			stored, err = r.readBlock(t, metadata, block, key, new([]byte), deadline)
		} else {
			stored, err = r.services.Objects.Read(request, deadline)
		}
		if err != nil {
			return nil, table.Absent, location, newReadError(reference, err)
		}
		if value, presence, err := block.Get(stored, key); presence != table.Absent || err != nil {
			return value, presence, location, err
		}
	}
	return nil, table.Absent, Location{}, nil
}
