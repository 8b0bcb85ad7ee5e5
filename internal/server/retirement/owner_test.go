package retirement

import (
	"bytes"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func FuzzDecodeOwner(f *testing.F) {
	f.Add(encodeOwner(Owner{ClusterID: keyspace.ClusterID{1, 2}, NodeID: 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if owner, err := decodeOwner(data); err == nil && !bytes.Equal(encodeOwner(owner), data) {
			t.Errorf("%x decodes to %+v, which has another encoding", data, owner)
		}
	})
}
