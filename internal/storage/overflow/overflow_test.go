package overflow

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const testFileID engine.FileID = 1<<63 | 0xabc

func runWithStore(t *testing.T, test func(store *Store, bucket *objstore.Memory)) {
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		bucket := objstore.NewMemory(process)
		test(&Store{NodeID: 7, Objects: objstore.NewClient(bucket, process, nil, objstore.ClientOptions{}), Scheduler: process}, bucket)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadsMatchTableDespiteDamagedTransfers(t *testing.T) {
	runWithStore(t, func(store *Store, bucket *objstore.Memory) {
		bucket.SetFaults(objstore.Faults{PartialWriteRate: 0.2})
		random := rand.New(rand.NewPCG(1, 0))
		for index, size := range []int{1, payloadSize - 1, payloadSize, payloadSize + 1, 5*payloadSize + 17} {
			id, data := testFileID+engine.FileID(index), make([]byte, size)
			for i := range data {
				data[i] = byte(random.Uint32())
			}
			if err := store.PutFile(id, data); err != nil {
				t.Fatal(err)
			}
			for range 100 {
				offset := random.IntN(size)
				buffer := make([]byte, 1+random.IntN(size-offset))
				if err := store.ReadFile(id, buffer, int64(offset), offset%2 == 0); err != nil || !bytes.Equal(buffer, data[offset:][:len(buffer)]) {
					t.Fatalf("the read of %d bytes at offset %d of %d gave wrong bytes or error %v", len(buffer), offset, size, err)
				}
			}
		}
	})
}

func TestOnlyStoredDamageIsCorruption(t *testing.T) {
	runWithStore(t, func(store *Store, bucket *objstore.Memory) {
		requireError := func(situation string, isCorrupt bool) {
			if err := store.ReadFile(testFileID, make([]byte, 5), 0, false); err == nil || errors.Is(err, codec.ErrCorrupt) != isCorrupt {
				t.Errorf("%s gave error %v, expected corruption: %t", situation, err, isCorrupt)
			}
		}
		requireError("a missing object", true)
		pages := encodePages([]byte("table"))
		pages[headerSize]++
		if err := bucket.Put(formatName(store.ClusterID, store.NodeID, testFileID), pages, store.Scheduler.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
		requireError("a changed byte", true)
		if err := store.PutFile(testFileID, []byte("table")); err != nil {
			t.Fatal(err)
		}
		bucket.SetFaults(objstore.Faults{CorruptedNamePart: "/"})
		requireError("identical corrupt bodies", false)
		bucket.SetFaults(objstore.Faults{IsDown: true})
		requireError("an outage", false)
	})
}

func FuzzDecodePages(f *testing.F) {
	f.Add(encodePages([]byte("table")), uint16(4), uint16(1))
	f.Add(encodePages(make([]byte, payloadSize+1)), uint16(2), uint16(payloadSize-1))
	f.Fuzz(func(t *testing.T, pages []byte, length, skipCount uint16) {
		if err := decodePages(make([]byte, length), pages, int64(skipCount%payloadSize)); err != nil && !errors.Is(err, codec.ErrCorrupt) && !errors.As(err, new(*version.UnsupportedError)) {
			t.Errorf("error %v is neither corruption nor an unknown version", err)
		}
	})
}

func FuzzParseName(f *testing.F) {
	var clusterID keyspace.ClusterID
	for _, suffix := range []string{"7-8000000000000abc", "07-8000000000000abc", "7-abc", "7-8000000000000abc.bak"} {
		f.Add(GetPrefix(clusterID) + suffix)
	}
	f.Fuzz(func(t *testing.T, name string) {
		nodeID, fileID, isValid := ParseName(clusterID, name)
		if isCanonical := fileID.IsOverflow() && formatName(clusterID, nodeID, fileID) == name; isValid != isCanonical {
			t.Errorf("name %q parses as node %d, file %x, valid: %t", name, nodeID, fileID, isValid)
		}
	})
}
