package objstore_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

type reusedRead struct {
	objstore.SharedRead
	finishCount int
	recycled    sched.Signal
}

func (r *reusedRead) FinishRead([]byte, error) { r.finishCount++ }
func (r *reusedRead) RecycleRead()             { r.recycled.Notify() }

// Hedges, retries and waiters that time out all hold a read. One that outlived its hold would finish the next read.
func TestReusedReadFinishesOnceWithItsOwnBytes(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		f.store.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: time.Second, ErrorRate: 0.1})
		read, timeoutCount := &reusedRead{recycled: f.NewSignal()}, 0
		for i := range 2000 {
			expected := f.data[i:][:2048]
			request := objstore.ReadRequest{Name: "object", Offset: int64(i), Length: 2048, IsHedged: true}
			read.Start(f.client, request, acceptAnyBody, time.Time{}, read)
			data, err := read.Wait(f.Now().Add(400 * time.Millisecond))
			if err != nil {
				timeoutCount++
			} else if !bytes.Equal(data, expected) {
				t.Errorf("read %d returned other bytes", i)
			}
			read.Release()
			if !read.recycled.Wait(f.Now().Add(time.Hour)) || read.finishCount != i+1 {
				requireNoError(t, fmt.Errorf("read %d was not recycled, or left finishCount at %d", i, read.finishCount))
			}
		}
		if timeoutCount == 0 || timeoutCount > 200 {
			t.Errorf("%d waits timed out, expected 1 to 200", timeoutCount)
		}
	})
}

func TestS3ReadsIntoTheCallersBuffer(t *testing.T) {
	_, config := startS3sim(t)
	store, expected, buffer := newS3Store(t, config), newRandomBytes(100_000), make([]byte, 90_000)
	requireNoError(t, store.Put("object", expected, getDeadline()))
	client := objstore.NewClient(store, sched.NewReal(), nil, objstore.ClientOptions{})
	request := objstore.ReadRequest{Name: "object", Offset: 10_000, Length: 90_000, Buffer: buffer}
	data, err := client.Read(request, acceptAnyBody, getDeadline())
	if requireNoError(t, err); !bytes.Equal(data, expected[10_000:]) || &data[0] != &buffer[0] {
		t.Error("Read did not return the extent in request.Buffer")
	}
}
