package responsebudget

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// runWithBudget also checks that test leaves the whole budget available.
func runWithBudget(t *testing.T, seed uint64, test func(*sched.Process, *Budget)) {
	t.Helper()
	err := sched.NewSimulation(seed).Run(func(process *sched.Process) {
		b := New(process, 512<<20)
		test(process, b)
		for class := range classCount {
			isWhole := b.available[class].TryAcquire(2*b.accountCapacity) && !b.available[class].TryAcquire(1)
			if !isWhole || !b.overdrafts[class].TryAcquire(1) {
				t.Errorf("seed %d: class %d does not have its initial capacity", seed, class)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestGrowingReservationsAreBoundedAndNeverDeadlock(t *testing.T) {
	const taskCount, valueCount = 50, 12
	for seed := range uint64(20) {
		runWithBudget(t, seed, func(process *sched.Process, b *Budget) {
			var totalSize int64
			_ = sched.RunParallel(process, taskCount, taskCount, func(int) error {
				reservation, ownSize := b.OpenAccount(nil).NewReservation(), 0
				for range valueCount {
					size := process.Random().IntN([]int{MaxSmallSize, kv.MaxValueSize}[process.Random().IntN(2)])
					for !reservation.AddValue(size) {
						if !reservation.WaitForRefused(process.Now().Add(time.Minute)) {
							t.Fatalf("seed %d: a value of %d bytes got no memory", seed, size)
						}
					}
					ownSize, totalSize = ownSize+size, totalSize+int64(size)
					if limit := 4*b.accountCapacity + valueCount*kv.MaxValueSize; totalSize > limit {
						t.Fatalf("seed %d: %d bytes are in use, expected at most %d", seed, totalSize, limit)
					}
					process.Sleep(time.Millisecond)
				}
				totalSize -= int64(ownSize)
				reservation.Release()
				return nil
			})
		})
	}
}

// sizedHandler answers each call with a value of Tag bytes.
type sizedHandler struct{ value []byte }

func (h sizedHandler) Submit(calls []*kv.Call) {
	for _, call := range calls {
		if call.Memory.Reserve(int(call.Tag), false) {
			call.Complete(kv.Response{Value: h.value[:call.Tag]})
		} else {
			call.Complete(kv.Response{Status: kv.StatusRetry})
		}
	}
}

// testConnection keeps its responses until it is closed.
type testConnection struct {
	*Account
	handler  kv.Handler
	counts   map[kv.Status]int
	isClosed bool
}

func openConnection(b *Budget) *testConnection {
	c := &testConnection{counts: map[kv.Status]int{}}
	c.Account = b.OpenAccount(func() {
		c.isClosed = true
		c.Close()
	})
	c.handler = c.NewHandler(sizedHandler{make([]byte, kv.MaxValueSize)})
	return c
}

func (c *testConnection) CompleteCall(call *kv.Call) { c.counts[call.Response.Status]++ }

func (c *testConnection) submitGets(count int, size uint64) {
	for range count {
		c.handler.Submit([]*kv.Call{{Request: kv.Request{Kind: kv.KindGet}, Tag: size, Completer: c}})
	}
}

func TestStalledConnectionsDelayOnlyLargeReadsAndAreClosed(t *testing.T) {
	runWithBudget(t, 1, func(process *sched.Process, b *Budget) {
		first, second, other := openConnection(b), openConnection(b), openConnection(b)
		first.submitGets(100, kv.MaxValueSize)
		process.Sleep(time.Minute)
		if first.counts[kv.StatusOK] != 2 || first.counts[kv.StatusRetry] != 98 || first.isClosed {
			t.Errorf("alone, the connection got %v and isClosed is %t, expected 2 values", first.counts, first.isClosed)
		}
		second.submitGets(2, kv.MaxValueSize)
		other.submitGets(1, kv.MaxValueSize)
		if other.submitGets(10, MaxSmallSize); other.counts[kv.StatusOK] != 10 {
			t.Errorf("with the large class full, the results are %v, expected the 10 small values", other.counts)
		}
		process.Sleep(time.Second)
		if other.counts[kv.StatusOK] != 11 || !first.isClosed || second.isClosed {
			t.Errorf("the results are %v, and isClosed is %t and %t", other.counts, first.isClosed, second.isClosed)
		}
		second.Close()
		second.submitGets(1, kv.MaxValueSize)
		other.Close()
	})
}

func BenchmarkSmallGet(b *testing.B) {
	c := openConnection(New(sched.NewReal(), 0))
	calls := []*kv.Call{{Request: kv.Request{Kind: kv.KindGet}, Tag: 128, Completer: kv.CompleterFunc(func(*kv.Call) {})}}
	for b.ReportAllocs(); b.Loop(); {
		c.handler.Submit(calls)
	}
}
