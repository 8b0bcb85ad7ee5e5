package cold

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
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
	var location Location
	value, presence, err := r.searchRuns(m, key, deadline, nil, func(t *manifest.Table, block table.Block) ([]byte, error) {
		request := r.newReadRequest(t, block.Offset, block.Length, objstore.PriorityRead)
		location = Location{ObjectName: request.Name, Offset: request.Offset, Length: request.Length}
		if location.IsCached = r.isBlockCached(t, block); location.IsCached {
			return r.readBlock(t, block, key, false, new([]byte), deadline)
		}
		return r.services.Objects.Read(request, block.Verify, deadline)
	})
	if presence == table.Absent && err == nil {
		location = Location{}
	}
	return value, presence, location, err
}
