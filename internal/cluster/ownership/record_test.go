package ownership

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func FuzzDecodeRecord(f *testing.F) {
	sample := ownerRecord{
		Token: system.OwnerToken{Sequence: 7}, NodeID: 2, Address: "node2:7401", LostNodes: []keyspace.NodeID{1},
		Positions: map[keyspace.NodeID][]byte{2: {1}, 3: {2}}, Successor: keyspace.ClusterID{4}, RebuildCount: 5,
	}
	valid := encodeRecord(sample)
	// The target compares encodings, since an empty collection is decoded as nil. That misses a field that is not encoded.
	if decoded, err := decodeRecord(valid); err != nil || !reflect.DeepEqual(decoded, sample) {
		f.Fatalf("%+v was decoded as %+v with error %v", sample, decoded, err)
	}
	f.Add(valid[:len(valid)-checksumSize])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		record, err := decodeRecord(binary.LittleEndian.AppendUint64(body[:len(body):len(body)], xxh3.Hash(body)))
		if err != nil {
			return
		}
		encoded := encodeRecord(record)
		if decoded, err := decodeRecord(encoded); err != nil || !bytes.Equal(encodeRecord(decoded), encoded) {
			t.Fatalf("%+v was decoded as %+v with error %v", record, decoded, err)
		}
		if _, err := decodeRecord(encoded[:len(body)%len(encoded)]); err == nil {
			t.Fatal("a truncated record was accepted")
		}
	})
}
