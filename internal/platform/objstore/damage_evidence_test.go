package objstore_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestRepeatedlyCorruptBodyIsNotDamage(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		f.store.SetFaults(objstore.Faults{CorruptedNamePart: "object"})
		request := newHedgedRequest("object", f.data)
		request.Length = -1
		if _, err := f.client.Read(request, expectContent(f.data), time.Time{}); err == nil || objstore.IsDamage(err) {
			t.Errorf("error is %v, expected one that does not blame the stored object", err)
		}
		f.store.SetFaults(objstore.Faults{})
		requireNoError(t, f.store.Put("object", f.data[:100], time.Time{}))
		_, err := f.client.Read(request, expectContent(f.data), time.Time{})
		requireErrorIs(t, err, codec.ErrCorrupt)
	})
}

func TestETagContradictsBodyOnlyIfServerUsesMD5(t *testing.T) {
	intact := []byte("intact")
	for digestInput, isMD5 := range map[string]bool{"intact": true, "ciphertext": false} {
		store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum([]byte(digestInput))))
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(intact))
		})))
		for _, isProven := range []bool{false, isMD5} {
			attributes, err := store.GetAttributes("object", getDeadline())
			requireNoError(t, err)
			if attributes.ContradictsBody(intact) || attributes.ContradictsBody([]byte("intacu")) != isProven {
				t.Errorf("%+v misjudges a body; the ETag is a proven digest: %t", attributes, isProven)
			}
			requireNoError(t, store.Put("object", intact, getDeadline()))
		}
	}
}

// delayedOverwriter fails the first put that would replace an object, and ends the corruption of bodies then.
type delayedOverwriter struct {
	*objstore.Memory
	applyTruncated func()
}

func (s *delayedOverwriter) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if expected == objstore.VersionAbsent || s.applyTruncated != nil {
		return s.Memory.PutIfVersion(name, data, expected, deadline)
	}
	s.SetFaults(objstore.Faults{OmitsChecksums: true})
	s.applyTruncated = func() { _ = s.Memory.PutIfVersion(name, data[:10], expected, time.Time{}) }
	return errors.New("internal error")
}

func TestObjectIsNotVerifiedWhileFailedPutCanReplaceIt(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		f.store.SetFaults(objstore.Faults{CorruptedNamePart: "upload", OmitsChecksums: true})
		store := &delayedOverwriter{Memory: f.store}
		client := objstore.NewClient(store, f, nil, objstore.ClientOptions{})
		putErr := client.PutVerified(objstore.PriorityUpload, "upload", f.data, time.Time{})
		store.applyTruncated()
		if stored, _ := f.store.Get("upload", 0, -1, time.Time{}); putErr == nil && !bytes.Equal(stored, f.data) {
			t.Errorf("the verified object has %d of %d bytes", len(stored), len(f.data))
		}
	})
}

func TestDamagedShardLabelIsNoMisconfiguration(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		store := objstore.NewSharded(f, []objstore.Store{f.store, objstore.NewMemory(f)})
		for _, label := range []string{"", "1 o", "1 of "} {
			requireNoError(t, f.store.Put("tierkv-shard", []byte(label), time.Time{}))
			requireNoError(t, store.CheckBucket(time.Time{}))
			if stored, _ := f.store.Get("tierkv-shard", 0, -1, time.Time{}); string(stored) != "1 of 2" {
				t.Errorf("the label %q was replaced by %q", label, stored)
			}
		}
		f.store.SetFaults(objstore.Faults{CorruptedNamePart: "tierkv-shard"})
		if err := store.CheckBucket(time.Time{}); errors.Is(err, objstore.ErrMisconfigured) {
			t.Errorf("corrupt bodies gave %v", err)
		}
	})
}
