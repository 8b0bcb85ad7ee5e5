package objstore_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestOnlyListedPrioritiesArePaced(t *testing.T) {
	_, config := startS3sim(t)
	scheduler := newRealScheduler(t)
	var pacedBytes atomic.Int64
	pacing := map[objstore.Priority]objstore.PaceFunc{
		objstore.PriorityUpload: func(byteCount int64) { pacedBytes.Add(byteCount) },
	}
	store := objstore.NewSharded(scheduler, []objstore.Store{newS3Store(t, config)})
	client := objstore.NewClient(store, scheduler, nil, objstore.ClientOptions{Pacing: pacing})
	expected := newRandomBytes(1<<20 + 1)
	requireNoError(t, client.PutVerified(objstore.PriorityUpload, "object", expected, getDeadline()))
	for _, priority := range []objstore.Priority{objstore.PriorityUpload, objstore.PriorityRead} {
		actual, err := client.Read(objstore.ReadRequest{Priority: priority, Name: "object", Offset: 0, Length: int64(len(expected))}, acceptAnyBody, getDeadline())
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("a get at priority %v returned %d other bytes and error %v", priority, len(actual), err)
		}
	}
	if byteCount := pacedBytes.Load(); byteCount != 2<<20 {
		t.Errorf("%d bytes were paced, expected the whole chunks of the put and of one get", byteCount)
	}
}
