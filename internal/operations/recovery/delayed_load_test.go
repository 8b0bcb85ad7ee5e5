package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

// runWithDelayedLoad recovers the ranges of "a" and "m", and stalls a duplicate of the first load after that has confirmed the pin.
// If finish is set, the command is interrupted at that moment, and finish takes its place. A later write must survive.
func runWithDelayedLoad(t *testing.T, finish func(*nodetest.Cluster, keyspace.GCEpoch)) {
	var hook func()
	nodetest.Run(t, newHookedOptions("recovery/", &hook), func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("old", "a", "m")
		pointID, _ := publishAll(c)
		isStalled, isResumed, r := c.NewSignal(), c.NewSignal(), c.NewRouter()
		hasStalled := false
		r.ObserveEffects(func(request *kv.Request) {
			if request.Method != "recovery.load_entry" {
				return
			}
			if string(request.Key) != "a" {
				c.WaitUntil("the duplicate has stalled", func() bool { return hasStalled })
				return
			}
			hook = func() {
				hasStalled = true
				isStalled.Notify()
				isResumed.Wait(time.Time{})
			}
			duplicate := kv.Request{Kind: request.Kind, Method: request.Method, Key: slices.Clone(request.Key), Value: slices.Clone(request.Value)}
			c.Go(func() { c.Router.Execute(duplicate, c.GetDeadline()) })
			if !isStalled.Wait(c.GetDeadline()) {
				t.Error("the duplicate has not read the point")
			}
			if finish != nil {
				r.Close()
			}
		})
		err := recovery.Client{Router: r}.RecoverSpan(keyspace.Span{Start: "a", End: "n"}, pointID)
		if (err == nil) != (finish == nil) {
			t.Fatalf("RecoverSpan returned %v", err)
		} else if finish != nil {
			finish(c, pointID)
		}
		c.PutValue("new", "a")
		isResumed.Notify()
		c.Sleep(5 * time.Second)
		c.RequireContents()
		if pin := c.ReadSystemState().Recovery.Pin; pin.IsActive() {
			t.Errorf("the pin is %+v, expected none", pin)
		}
	})
}

// interruptAbort releases the point, and leaves the first user range unfenced.
func interruptAbort(t *testing.T, c *nodetest.Cluster) {
	c.StopRanges(c.ListRanges()[0].Descriptor.ID)
	if _, err := (recovery.Client{Router: c.Router, Deadline: c.Now().Add(5 * time.Second)}).AbortRecovery(); err == nil {
		t.Error("AbortRecovery succeeded although the range has no quorum")
	}
	c.StopRanges()
}

func TestDelayedLoadDoesNotFollowSuccess(t *testing.T) { runWithDelayedLoad(t, nil) }

func TestDelayedLoadDoesNotFollowRecoveryOfAnotherSpan(t *testing.T) {
	runWithDelayedLoad(t, func(c *nodetest.Cluster, pointID keyspace.GCEpoch) {
		interruptAbort(t, c)
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.NewPrefixSpan("m"), pointID))
	})
}

// newInterruptedClient returns a client whose command ends at its first change of the pin, before any range gets a request.
func newInterruptedClient(c *nodetest.Cluster) recovery.Client {
	r := c.NewRouter()
	r.ObserveEffects(func(request *kv.Request) {
		if request.Method == "recovery.commit_command" {
			r.Close()
		}
	})
	return recovery.Client{Router: r}
}

// The repeated command inherits UnfencedSpan from a pin with a point.
func TestDelayedLoadDoesNotFollowRepeatedRecoveryOfAnotherSpan(t *testing.T) {
	runWithDelayedLoad(t, func(c *nodetest.Cluster, pointID keyspace.GCEpoch) {
		span := keyspace.NewPrefixSpan("m")
		if _, err := newInterruptedClient(c).AbortRecovery(); err == nil {
			t.Error("the interrupted AbortRecovery succeeded")
		}
		if newInterruptedClient(c).RecoverSpan(span, pointID) == nil {
			t.Error("the interrupted RecoverSpan succeeded")
		}
		if pin := c.ReadSystemState().Recovery.Pin; pin.PointID != pointID || pin.LoadSpan != span {
			t.Errorf("the pin is %+v, expected point %d and LoadSpan %s", pin, pointID, span)
		}
		c.RequireNoError(newClient(c).RecoverSpan(span, pointID))
	})
}

func TestDelayedLoadDoesNotFollowAbort(t *testing.T) {
	runWithDelayedLoad(t, func(c *nodetest.Cluster, _ keyspace.GCEpoch) {
		if isAborted, err := newClient(c).AbortRecovery(); !isAborted || err != nil {
			t.Errorf("AbortRecovery returned %t and %v", isAborted, err)
		}
	})
}

func TestAbortFailsUntilEveryRangeIsFenced(t *testing.T) {
	runWithDelayedLoad(t, func(c *nodetest.Cluster, _ keyspace.GCEpoch) {
		interruptAbort(t, c)
		if isAborted, err := newClient(c).AbortRecovery(); !isAborted || err != nil {
			t.Errorf("the second AbortRecovery returned %t and %v", isAborted, err)
		}
	})
}
