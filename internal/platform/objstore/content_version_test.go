package objstore_test

import (
	"bytes"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// requireRealisticFaults checks the properties of real servers on which late puts and corrupt bodies depend.
func requireRealisticFaults(t *testing.T, store objstore.Store, setFaults func(objstore.Faults)) {
	setFaults(objstore.Faults{CorruptedNamePart: "corrupted", OmitsChecksums: true})
	var versions []objstore.Version
	for _, content := range []string{"first", "other", "first"} {
		requireNoError(t, store.Put("corrupted", []byte(content), getDeadline()))
		attributes, err := store.GetAttributes("corrupted", getDeadline())
		if requireNoError(t, err); attributes.HasChecksum {
			t.Error("the store reports a checksum")
		}
		versions = append(versions, attributes.Version)
	}
	if versions[0] != versions[2] || versions[0] == versions[1] {
		t.Errorf("the versions %q do not follow the content", versions)
	}
	var bodies [2][]byte
	for index := range bodies {
		var err error
		bodies[index], err = store.Get("corrupted", 0, -1, getDeadline())
		requireNoError(t, err)
	}
	if !bytes.Equal(bodies[0], bodies[1]) || string(bodies[0]) == "first" {
		t.Errorf("the bodies are %q, expected the same corruption twice", bodies)
	}
}

func TestMemoryHasContentVersionsAndRepeatableCorruption(t *testing.T) {
	store := objstore.NewMemory(newRealScheduler(t))
	requireRealisticFaults(t, store, store.SetFaults)
}

func TestS3simHasContentVersionsAndRepeatableCorruption(t *testing.T) {
	server, config := startS3sim(t)
	requireRealisticFaults(t, newS3Store(t, config), server.SetFaults)
}
