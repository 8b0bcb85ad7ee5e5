package objstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// clientFixture runs in simulated time, so durations in these tests are exact and cost nothing.
type clientFixture struct {
	*sched.Process
	store  *objstore.Memory
	client *objstore.Client
	data   []byte // of the object named "object"
}

func runSimulated(t *testing.T, test func(f clientFixture)) {
	t.Helper()
	requireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		f := clientFixture{Process: process, store: objstore.NewMemory(process), data: newRandomBytes(4096)}
		f.client = objstore.NewClient(f.store, process, nil, objstore.ClientOptions{AuthorizeDelete: allowDeletion})
		requireNoError(t, f.store.Put("object", f.data, time.Time{}))
		test(f)
	}))
}

func (f clientFixture) getObject(priority objstore.Priority, timeout time.Duration) error {
	_, err := f.client.Read(objstore.ReadRequest{Priority: priority, Name: "object", Offset: 0, Length: 1}, acceptAnyBody, f.Now().Add(timeout))
	return err
}

// withoutChecksums is a store that reports no checksum, as some S3-compatible servers do.
type withoutChecksums struct{ objstore.Store }

func (s withoutChecksums) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	return objstore.Attributes{Size: attributes.Size, Version: attributes.Version}, err
}

// The latency makes many attempts time out and then land, some of them truncated, after a later attempt was verified.
func TestVerifiedObjectSurvivesLateAndTruncatedPuts(t *testing.T) {
	for _, hasChecksums := range []bool{true, false} {
		runSimulated(t, func(f clientFixture) {
			if !hasChecksums {
				f.client = objstore.NewClient(withoutChecksums{f.store}, f, nil, objstore.ClientOptions{})
			}
			f.store.SetFaults(objstore.Faults{LatencyP50: time.Second, LatencyP99: time.Minute, ErrorRate: 0.1, PartialWriteRate: 0.6})
			const objectCount = 300
			requireNoError(t, sched.RunParallel(f, objectCount, 4, func(i int) error {
				return writeAndReadObject(f.client, fmt.Sprint(i), f.data, f.Now().Add(time.Hour))
			}))
			f.store.SetFaults(objstore.Faults{})
			f.Sleep(24 * time.Hour)
			for i := range objectCount {
				if stored, err := f.store.Get(fmt.Sprint(i), 0, -1, time.Time{}); err != nil || !bytes.Equal(stored, f.data) {
					t.Fatalf("object %d has %d bytes and error %v after all puts landed", i, len(stored), err)
				}
			}
		})
	}
}

func TestReadReportsDamageWithoutWaitingForDeadline(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		startTime := f.Now()
		for expected, request := range map[error]struct {
			name    string
			content []byte
		}{
			objstore.ErrNotFound:  {"missing", f.data},
			objstore.ErrTruncated: {"object", make([]byte, len(f.data)+1)},
			codec.ErrCorrupt:      {"object", make([]byte, len(f.data))},
		} {
			_, err := readExpected(f.client, request.name, request.content, f.Now().Add(time.Hour))
			if !errors.Is(err, expected) || !objstore.IsDamage(err) {
				t.Errorf("error is %v, expected damage of class %v", err, expected)
			}
		}
		if elapsed := f.Now().Sub(startTime); elapsed > time.Second {
			t.Errorf("damage was reported after %v", elapsed)
		}
	})
}

func TestCorruptTransfersAreNotDamage(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		f.store.SetFaults(objstore.Faults{PartialWriteRate: 1})
		if _, err := readExpected(f.client, "object", f.data, f.Now().Add(time.Minute)); err == nil || objstore.IsDamage(err) {
			t.Errorf("error is %v, expected one that does not blame the stored object", err)
		}
	})
}

func TestShortExtentIsCorruptOnlyIfStoredBytesAreBad(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const length = 11
		startTime := f.Now()
		_, err := readExpected(f.client, "object", make([]byte, length), time.Time{})
		if elapsed := f.Now().Sub(startTime); !errors.Is(err, codec.ErrCorrupt) || elapsed > time.Second {
			t.Errorf("error is %v after %v, expected corruption within 1s", err, elapsed)
		}
		f.store.SetFaults(objstore.Faults{PartialWriteRate: 0.9})
		for range 1000 {
			if _, err := readExpected(f.client, "object", f.data[:length], time.Time{}); objstore.IsDamage(err) {
				t.Fatalf("error is %v, expected one that does not blame the stored object", err)
			}
		}
	})
}

func TestOutageFailsByDeadlineWithBackoff(t *testing.T) {
	for _, faults := range []objstore.Faults{{IsDown: true}, {LatencyP50: time.Hour}} {
		runSimulated(t, func(f clientFixture) {
			f.store.SetFaults(faults)
			startTime := f.Now()
			err := f.getObject(objstore.PriorityRead, 20*time.Second)
			if elapsed, count := f.Now().Sub(startTime), f.store.GetStats().Get; err == nil || objstore.IsDamage(err) || elapsed > 20*time.Second || count < 3 || count > 30 {
				t.Errorf("faults %+v: error %v after %v and %d requests", faults, err, elapsed, count)
			}
		})
	}
}

func TestAttemptTimeoutGrowsForSlowStore(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		f.store.SetFaults(objstore.Faults{LatencyP50: 7 * time.Second})
		requireNoError(t, f.getObject(objstore.PriorityRead, time.Minute))
	})
}

func TestThrottlingLowersRateAndFavoursReadsWithoutStarvingUploads(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const rate, seconds = 300, 60
		f.store.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, Throttle: rate})
		endTime, successCounts := f.Now().Add(seconds*time.Second), map[objstore.Priority]int64{}
		requireNoError(t, sched.RunParallel(f, 300, 300, func(i int) error {
			for priority := objstore.Priority(i % 3); f.Now().Before(endTime); {
				if f.getObject(priority, endTime.Sub(f.Now())) == nil {
					successCounts[priority]++
				}
				f.Sleep(time.Millisecond)
			}
			return nil
		}))
		reads, uploads, compactions := successCounts[objstore.PriorityRead], successCounts[objstore.PriorityUpload], successCounts[objstore.PriorityCompaction]
		served, sent := reads+uploads+compactions, f.store.GetStats().Get
		if served < rate*seconds*8/10 || sent > served*13/10 || reads < 2*uploads || min(uploads, compactions) < seconds {
			t.Errorf("sent %d requests; served %d reads, %d uploads and %d compactions", sent, reads, uploads, compactions)
		}
	})
}

func TestBackgroundBurstDoesNotDelayReads(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		f.store.SetFaults(objstore.Faults{LatencyP50: time.Second})
		for range 2000 {
			f.Go(func() { _ = f.getObject(objstore.PriorityCompaction, time.Hour) })
		}
		f.Sleep(time.Millisecond)
		if count := f.store.GetStats().Get; count != 16 {
			t.Errorf("%d compaction requests are in flight, expected 16", count)
		}
		requireNoError(t, f.getObject(objstore.PriorityRead, 1100*time.Millisecond))
	})
}

func TestHedgingLowersTailWithinRequestBudget(t *testing.T) {
	const readCount = 10_000
	measureReads := func(faults objstore.Faults, isHedged bool) (p99 time.Duration, requestsPerRead float64) {
		runSimulated(t, func(f clientFixture) {
			f.store.SetFaults(faults)
			latencies := make([]time.Duration, readCount)
			requireNoError(t, sched.RunParallel(f, readCount, 20, func(i int) error {
				startTime := f.Now()
				_, err := f.client.Read(objstore.ReadRequest{Name: "object", Length: 1, IsHedged: isHedged}, acceptAnyBody, time.Time{})
				latencies[i] = f.Now().Sub(startTime)
				return err
			}))
			slices.Sort(latencies)
			p99, requestsPerRead = latencies[readCount*99/100], float64(f.store.GetStats().Get)/readCount
		})
		return p99, requestsPerRead
	}
	faults := objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond}
	if p99, requests := measureReads(faults, false); p99 < 140*time.Millisecond || p99 > 160*time.Millisecond || requests != 1 {
		t.Errorf("without hedging: p99 %v and %.3f GETs per read, expected the store's 150 ms and 1", p99, requests)
	}
	if p99, requests := measureReads(faults, true); p99 > 130*time.Millisecond || requests > 1.15 {
		t.Errorf("with hedging: p99 %v and %.3f GETs per read, expected at most 130 ms and 1.15", p99, requests)
	}
	if _, requests := measureReads(objstore.Faults{LatencyP50: time.Second}, true); requests > 1.15 {
		t.Errorf("with a uniformly slow store: %.3f GETs per read, expected at most 1.15", requests)
	}
}

func TestOutageLimitsRequestsAndEndsPromptly(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const readerCount, outageDuration = 1000, 20 * time.Second
		counter := &getCounter{Store: f.store}
		f.client = objstore.NewClient(counter, f, nil, objstore.ClientOptions{})
		f.store.SetFaults(objstore.Faults{IsDown: true})
		f.Go(func() {
			f.Sleep(outageDuration)
			if counter.getCount > readerCount {
				t.Errorf("%d readers sent %d GETs during the outage, expected at most %d", readerCount, counter.getCount, readerCount)
			}
			f.store.SetFaults(objstore.Faults{})
		})
		requireNoError(t, sched.RunParallel(f, readerCount, readerCount, func(int) error {
			return f.getObject(objstore.PriorityRead, outageDuration+5*time.Second)
		}))
	})
}

type getCounter struct {
	objstore.Store
	getCount int
}

func (s *getCounter) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	s.getCount++
	return s.Store.Get(name, offset, length, deadline)
}
