package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

func TestRedirectsNeedNoBackoff(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, change := range []func(){func() {}, func() { f.SetLeader("k", 2) }, func() { f.SplitRange("g", 3) }} {
			change()
			if _, duration := f.requireStatus(newPut("k", "v"), kv.StatusOK); duration != 0 {
				f.t.Errorf("the redirect took %s of virtual time, expected none", duration)
			}
		}
		if route := f.router.GetDirectory().Find([]byte("k")); route.Leader != 3 || f.GetWriteCount() != 3 {
			f.t.Errorf("cached leader is %d after %d writes, expected 3 and 3", route.Leader, f.GetWriteCount())
		}
	})
}

func TestUnansweredWriteIsAppliedOnce(t *testing.T) {
	faults := map[string]struct {
		inject   func(*fixture)
		maxDelay time.Duration
	}{
		"broken connection":  {func(f *fixture) { f.setHandler("n1", nil) }, 10 * time.Millisecond},
		"paused node":        {func(f *fixture) { f.setPaused("n1", true) }, 600 * time.Millisecond},
		"only its heartbeat": {func(*fixture) {}, 4100 * time.Millisecond},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.requireStatus(newGet("k"), kv.StatusNotFound)
				f.scriptAttempts(func(_ *kv.Call, serve func() kv.Response) {
					serve()
					f.SetLeader("k", 2)
					f.SplitRange("g", 3)
					fault.inject(f)
				}, serveAttempt)
				request := newPut("k", "v")
				request.Condition = kv.ConditionAbsent
				if _, duration := f.requireStatus(request, kv.StatusOK); duration > fault.maxDelay || f.GetWriteCount() != 1 {
					f.t.Errorf("%d writes in %s of virtual time, expected 1 within %s", f.GetWriteCount(), duration, fault.maxDelay)
				}
			})
		})
	}
}

func TestRefusalNeverHidesAnUnknownOutcome(t *testing.T) {
	expectedAlone := map[kv.Status]kv.Status{
		kv.StatusWrongRange: kv.StatusRetry, kv.StatusNotLeader: kv.StatusRetry, kv.StatusRetry: kv.StatusRetry, kv.StatusStampExpired: kv.StatusRetry,
		kv.StatusDiskLimit: kv.StatusDiskLimit, kv.StatusInvalid: kv.StatusInvalid, kv.StatusFailed: kv.StatusFailed,
	}
	for refusal, expected := range expectedAlone {
		t.Run(refusal.String(), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.RefuseRequests(refusal)
				if _, duration := f.requireStatus(newPut("k", "v"), expected); refusal == kv.StatusDiskLimit && duration > 2*time.Second {
					f.t.Errorf("the disk limit was reported after %s of virtual time", duration)
				}
				f.scriptAttempts(respondWith(kv.Response{Status: kv.StatusUnknown}), respondWith(kv.Response{Status: refusal}))
				f.requireStatus(newPut("k", "v"), kv.StatusUnknown)
			})
		})
	}
}

func TestDiskLimitAfterOtherRefusalsArrivesWithinFiveSeconds(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.RefuseRequests(kv.StatusRetry)
		time.AfterFunc(4200*time.Millisecond, func() { f.RefuseRequests(kv.StatusDiskLimit) })
		startTime := time.Now()
		response := f.router.Execute(newPut("k", "v"), startTime.Add(time.Minute))
		if elapsed := time.Since(startTime); response.Status != kv.StatusDiskLimit || elapsed > 5*time.Second {
			f.t.Errorf("the put ended with status %q after %s of virtual time, expected the disk limit within 5 s", response.Status, elapsed)
		}
	})
}

func TestExpiredStampIsReplacedOnlyWithoutAmbiguity(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		accepted := kv.NewDeduplicationTime(time.Now().Add(time.Hour))
		var attempts []kv.Request
		requireAcceptedStamp := func(call *kv.Call, serve func() kv.Response) {
			if attempts = append(attempts, call.Request); call.DeduplicationTime < accepted {
				call.Complete(kv.Response{Status: kv.StatusStampExpired, DeduplicationTime: accepted})
			} else {
				call.Complete(serve())
			}
		}
		f.scriptAttempts(requireAcceptedStamp)
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
		if len(attempts) != 2 || attempts[0].ID == attempts[1].ID {
			f.t.Errorf("attempts are %+v, expected two with different IDs", attempts)
		}
		f.scriptAttempts(applyWithoutResponse, requireAcceptedStamp)
		f.requireStatus(newPut("k", "v"), kv.StatusUnknown)
		if f.GetWriteCount() != 2 {
			f.t.Errorf("%d writes were applied, expected 2", f.GetWriteCount())
		}
	})
}

func TestTimeoutNamesItsCauseAndNotARedirect(t *testing.T) {
	for timeout, expected := range map[time.Duration]string{time.Second: "n2: no response", 5 * time.Second: "the bucket is down"} {
		runWithFixture(t, func(f *fixture) {
			f.requireStatus(newGet("k"), kv.StatusNotFound)
			f.SetLeader("k", 2)
			f.SetInterceptor(func(nodeID keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
				if nodeID != 2 {
					call.Complete(serve())
					return
				}
				f.scheduler.Go(func() {
					f.scheduler.Sleep(3 * time.Second)
					call.Complete(kv.Response{Status: kv.StatusRetry, Message: "the bucket is down"})
				})
			})
			if response := f.router.Execute(newGet("k"), time.Now().Add(timeout)); !strings.HasSuffix(response.Message, expected) {
				f.t.Errorf("message after %s is %q, expected the suffix %q", timeout, response.Message, expected)
			}
		})
	}
}

func TestUnsentWriteHasNoEffect(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.setHandler("n1", nil)
		if response, _ := f.requireStatus(newPut("k", "v"), kv.StatusRetry); !strings.Contains(response.Message, "n1: connection refused") {
			f.t.Errorf("message %q does not name the cause", response.Message)
		}
		f.setHandler("n1", f.GetHandler(1))
		f.setPaused("n1", true)
		f.requireStatus(newPut("k", "v"), kv.StatusRetry)
		f.setPaused("n1", false)
		f.requireStatus(newGet("k"), kv.StatusNotFound)
	})
}

func TestTimeoutIsUnknownOnlyWithEffects(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		f.scriptAttempts(applyWithoutResponse)
		f.requireStatus(newGet("k"), kv.StatusRetry)
		f.requireStatus(newPut("k", "v"), kv.StatusUnknown)
		for method, expected := range map[kv.Method[kv.Empty, keyspace.NodeID]]kv.Status{readMethod: kv.StatusRetry, writeMethod: kv.StatusUnknown} {
			if _, err := CallRange(f.router, method, "k", kv.Empty{}, time.Now().Add(time.Second)); kv.GetStatus(err) != expected {
				f.t.Errorf("%s returned %v, expected %q", method.Name, err, expected)
			}
		}
	})
}

func TestSlowMethodIsNotRepeated(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var attemptCount atomic.Int64
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
			attemptCount.Add(1)
			time.AfterFunc(time.Minute, func() { call.Complete(serve()) })
		})
		if nodeID, err := CallNode(f.router, writeMethod, 3, kv.Empty{}, time.Time{}); err != nil || nodeID != 3 || attemptCount.Load() != 1 {
			f.t.Errorf("node %d answered with %v after %d attempts, expected node 3 and one attempt", nodeID, err, attemptCount.Load())
		}
	})
}

func TestLargeValueCrossesSlowLink(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.byteDelay = time.Microsecond
		f.requireStatus(newPut("k", strings.Repeat("v", kv.MaxValueSize)), kv.StatusOK)
		if response, _ := f.requireStatus(newGet("k"), kv.StatusOK); len(response.Value) != kv.MaxValueSize {
			f.t.Errorf("value has %d bytes, expected %d", len(response.Value), kv.MaxValueSize)
		}
	})
}

func TestLeaderIsFoundAtNewAddress(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
		f.setHandler("n1", nil)
		f.setHandler("n4", f.GetHandler(1))
		f.SetAddress(1, "n4")
		f.requireStatus(newGet("k"), kv.StatusOK)
	})
}

func TestOtherClusterAtKnownAddressGetsOnlyAddressedCalls(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
		other := kvtest.NewCluster(keyspace.ClusterID{2}, "n1")
		f.setHandler("n1", other.GetHandler(1))
		time.Sleep(time.Second)
		f.requireStatus(newPut("k", "v"), kv.StatusRetry)
		if other.GetWriteCount() != 0 {
			f.t.Error("a write reached another cluster")
		}
		if _, err := CallAddress(f.router, readMethod, "n1", kv.Empty{}, time.Now().Add(time.Second)); err != nil {
			f.t.Error(err)
		}
	})
}

func TestNodeIsUsedOnceItHasJoined(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		joinTime := time.Now().Add(time.Second)
		f.setHandler("n1", handlerFunc(func(*kv.Request) kv.Response {
			if time.Now().Before(joinTime) {
				return kv.Response{Status: kv.StatusRetry, Message: "not initialized"}
			}
			return kv.Response{Value: codec.Marshal(kv.GetRoutesResponse{ClusterID: keyspace.ClusterID{1}, Capabilities: kv.AllCapabilities})}
		}))
		if err := f.router.WaitReachable(joinTime); err != nil {
			f.t.Error(err)
		}
		if err := f.router.LoadRoutes(keyspace.UserSpan, joinTime.Add(-time.Millisecond)); err == nil || !strings.Contains(err.Error(), "not initialized") {
			f.t.Errorf("LoadRoutes returned %v, expected the node's refusal", err)
		}
		if err := f.router.LoadRoutes(keyspace.UserSpan, joinTime.Add(time.Second)); err != nil {
			f.t.Error(err)
		}
	})
}

func TestLocalHandlerNeedsNoDialer(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.setHandler("n2", nil)
		f.SetLeader("k", 2)
		f.router = New(Options{Scheduler: f.scheduler, Dialer: f, Local: f.GetHandler(2), LocalAddress: "n2"})
		f.requireStatus(newPut("k", "v"), kv.StatusOK)
		f.SetLeader("k", 3)
		f.requireStatus(newGet("k"), kv.StatusOK)
	})
}

func TestCloseCompletesOperations(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		f.scriptAttempts(applyWithoutResponse)
		time.AfterFunc(time.Second, f.router.Close)
		if _, duration := f.requireStatus(newPut("k", "v"), kv.StatusUnknown); duration != time.Second {
			f.t.Errorf("the write ended after %s of virtual time, expected 1s", duration)
		}
		f.requireStatus(newPut("k", "v"), kv.StatusRetry)
	})
}

func TestBurstBeyondTheInFlightLimitCompletes(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(newGet("k"), kv.StatusNotFound)
		var heldCount, peakCount atomic.Int64
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
			peakCount.Store(max(peakCount.Load(), heldCount.Add(1)))
			time.AfterFunc(time.Second, func() {
				heldCount.Add(-1)
				call.Complete(kv.Response{})
			})
		})
		const valueSize, operationCount = 1 << 20, 80
		var pending sync.WaitGroup
		pending.Add(operationCount)
		request := newPut("k", strings.Repeat("v", valueSize))
		for range operationCount {
			f.router.Submit(&Operation{Request: request, Completer: CompleterFunc(func(*Operation) { pending.Done() })})
		}
		pending.Wait()
		if peakCount.Load() > maxInFlightWeight/valueSize+1 {
			f.t.Errorf("%d values of 1 MiB were in flight", peakCount.Load())
		}
	})
}

// Each acknowledged write must be applied exactly once, and each refused one never.
func TestStatusMatchesEffectUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		runWithFixture(t, func(f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			f.byteDelay = 50 * time.Microsecond
			operations := make([]*Operation, 300)
			var pending sync.WaitGroup
			pending.Add(len(operations))
			for i := range operations {
				key, nodeID := fmt.Sprintf("%03d/%d", random.IntN(1000), i), keyspace.NodeID(random.IntN(3)+1)
				address := fmt.Sprint("n", nodeID)
				switch random.IntN(12) {
				case 0:
					f.SplitRange(key, nodeID)
				case 1:
					f.SetLeader(key, nodeID)
				case 2:
					f.setHandler(address, f.GetHandler(nodeID))
				case 3:
					f.setPaused(address, random.IntN(3) == 0)
				}
				operations[i] = &Operation{
					Request: newPut(key, "v"), Deadline: time.Now().Add(time.Duration(random.IntN(2000)) * time.Millisecond),
					Completer: CompleterFunc(func(*Operation) { pending.Done() }),
				}
				operations[i].Request.Condition = kv.ConditionAbsent
				f.router.Submit(operations[i])
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			pending.Wait()
			for _, operation := range operations {
				_, isPresent := f.GetValue(string(operation.Request.Key))
				if status := operation.Response.Status; status != kv.StatusUnknown && (isPresent && status != kv.StatusOK || !isPresent && status != kv.StatusRetry) {
					f.t.Errorf("seed %d: key %s has status %q, but its presence is %t", seed, operation.Request.Key, status, isPresent)
				}
			}
		})
	}
}

func TestScanMatchesSortedKeys(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 0))
		var keys []string
		for i := range 60 {
			keys = append(keys, fmt.Sprintf("%02d", i))
			f.requireStatus(newPut(keys[i], "value "+keys[i]), kv.StatusOK)
		}
		for i, boundary := range []string{"10", "105", "107", "40"} {
			f.SplitRange(boundary, keyspace.NodeID(i%3+1))
		}
		bounds := append([]string{"", "", "", "105"}, keys...)
		for range 300 {
			span := keyspace.Span{Start: keyspace.Key(bounds[random.IntN(len(bounds))]), End: keyspace.Key(bounds[random.IntN(len(bounds))])}
			options := ScanOptions{Span: span, Limit: random.IntN(2) * random.IntN(40), IsReverse: random.IntN(2) == 0}
			expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !span.ContainsKey(keyspace.Key(key)) })
			if options.IsReverse {
				slices.Reverse(expected)
			}
			if options.Limit > 0 {
				expected = expected[:min(len(expected), options.Limit)]
			}
			var actual []string
			for entry, err := range Scan(options, func(request kv.Request) kv.Response { return f.router.Execute(request, time.Time{}) }) {
				if err != nil || string(entry.Value) != "value "+string(entry.Key) {
					f.t.Fatalf("%+v yielded %q and %v", options, entry, err)
				}
				actual = append(actual, string(entry.Key))
			}
			if !slices.Equal(actual, expected) {
				f.t.Fatalf("%+v yielded %q, expected %q", options, actual, expected)
			}
		}
	})
}

func TestSessionRefusesBadInput(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		stream := DialLocal(f.scheduler, f.GetHandler(1))
		exchange := func(frame []byte) ([]byte, error) {
			if err := stream.Send(frame); err != nil {
				return nil, err
			}
			return stream.Receive()
		}
		emptyKey := newPut("", "v")
		frame, err := exchange(kv.FinishFrame(kv.AppendRequest(kv.BeginFrame(nil, 0), 7, &emptyKey)))
		_, reader, _ := kv.OpenFrame(frame)
		var response kv.Response
		if tag := kv.ReadResponse(&reader, &response); err != nil || tag != 7 || response.Status != kv.StatusInvalid {
			f.t.Errorf("an empty key got tag %d, %+v and %v", tag, response, err)
		}
		valid := newPut("k", "v")
		if _, err := exchange(kv.FinishFrame(append(kv.AppendRequest(kv.BeginFrame(nil, 0), 8, &valid), 0xff))); err == nil {
			f.t.Error("the stream survived a malformed frame")
		}
	})
}
