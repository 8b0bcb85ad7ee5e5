package recovery_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// putInterceptor replaces the body of the next conditional put whose name contains namePart.
type putInterceptor struct {
	namePart  string
	intercept func(body []byte) []byte
}

type interceptedStore struct {
	objstore.Store
	*putInterceptor
}

func (s interceptedStore) PutIfVersion(name string, body []byte, expected objstore.Version, deadline time.Time) error {
	if intercept := s.intercept; intercept != nil && strings.Contains(name, s.namePart) {
		s.intercept = nil
		body, deadline = intercept(body), time.Time{}
	}
	return s.Store.PutIfVersion(name, body, expected, deadline)
}

// runWithInterceptedPuts starts three nodes, of which the first two cannot reach the third.
func runWithInterceptedPuts(t *testing.T, test func(*nodetest.Cluster, *putInterceptor)) {
	options, interceptor := newRangeOptions(3), new(putInterceptor)
	options.WrapStore = func(store objstore.Store) objstore.Store { return interceptedStore{store, interceptor} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		publishAll(c)
		c.Sleep(time.Second + time.Duration(c.Random().IntN(2000))*time.Millisecond)
		c.Nodes[0].IsStopAllowed, c.Nodes[1].IsStopAllowed = true, true
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], c.Nodes[:2]...)
		test(c, interceptor)
	})
}

// loseMajority starts an outage of the first two nodes. After it, they still cannot reach the third.
func loseMajority(c *nodetest.Cluster, outageName string) (endOutage func()) {
	lost := c.Nodes[:2]
	outageName, isRestarted := strings.CutSuffix(outageName, " after a restart")
	if isRestarted {
		killNodes(c, lost...)
		c.StartNode(lost[0])
		c.StartNode(lost[1])
		// The nodes store their claims, but do not end the takeover.
		c.Sleep(3 * time.Second)
	}
	endFirst, endSecond := outages[outageName](c, lost[0]), outages[outageName](c, lost[1])
	return func() {
		endFirst()
		endSecond()
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], lost...)
	}
}

func tryPutNewValue(c *nodetest.Cluster) (isAcknowledged bool) {
	request := kv.Request{Kind: kv.KindPut, Key: []byte("a"), Value: []byte("new")}
	return newClientAt(c, c.Nodes[:2]...).Router.Execute(request, c.Now().Add(20*time.Second)).Status == kv.StatusOK
}

func TestRecoveryKeepsWritesOfMajorityThatReturnsBeforeFence(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, outageName := range []string{"pause", "partition", "restart", "partition after a restart"} {
		for _, step := range []string{"recovery.apply_fence", "/takeover-", "/owner", "recovery.create_system_range"} {
			t.Run(outageName+" until "+step, func(t *testing.T) {
				runWithInterceptedPuts(t, func(c *nodetest.Cluster, interceptor *putInterceptor) {
					returnMajorityBeforeStep(t, c, interceptor, outageName, step)
				})
			})
		}
	}
}

// returnMajorityBeforeStep kills the majority after its first write. step is a method, or a part of an object's name.
func returnMajorityBeforeStep(t *testing.T, c *nodetest.Cluster, interceptor *putInterceptor, outageName, step string) {
	endOutage, isAcknowledged, hasReturned := loseMajority(c, outageName), false, false
	returnMajority := func() {
		// With this latency, a write precedes any put that its lease does not wait for.
		c.Bucket.SetFaults(slowBucket)
		endOutage()
		isAcknowledged, hasReturned = tryPutNewValue(c), true
		killRunningNodes(c, c.Nodes[:2]...)
	}
	client := recovery.Client{Router: c.NewRouter(), Deadline: c.Now().Add(3 * time.Minute)}
	if strings.HasPrefix(step, "/") {
		*interceptor = putInterceptor{step, func(body []byte) []byte { returnMajority(); return body }}
	} else {
		client.Router = newPausingRouter(t, c, step, returnMajority)
	}
	err := client.RecoverRanges(nil)
	if isFenced := step == "recovery.create_system_range"; !hasReturned || isAcknowledged == isFenced || (err == nil) != isFenced {
		t.Fatalf("RecoverRanges returned %v with hasReturned=%t and isAcknowledged=%t", err, hasReturned, isAcknowledged)
	}
	requireLastAcknowledgedValue(t, c, isAcknowledged)
}

func killRunningNodes(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		if member.Node != nil {
			c.KillNode(member)
		}
	}
}

// requireLastAcknowledgedValue takes the result of tryPutNewValue.
func requireLastAcknowledgedValue(t *testing.T, c *nodetest.Cluster, isAcknowledged bool) {
	expected := "old"
	if isAcknowledged {
		// The refused command must have changed nothing that retires the majority.
		expected = "new"
		c.SetLinkFaults(nodetest.LinkFaults{}, c.Nodes[2], c.Nodes[:2]...)
		c.StartNode(c.Nodes[0])
		c.StartNode(c.Nodes[1])
		c.Sleep(20 * time.Second)
	}
	if response := c.GetKey("a"); string(response.Value) != expected {
		t.Errorf("the get returned %+v, expected the value %q", response, expected)
	}
}

func TestInterruptedRecoveryKeepsMajorityFenced(t *testing.T) {
	for _, isPutTruncated := range []bool{false, true} {
		runWithInterceptedPuts(t, func(c *nodetest.Cluster, interceptor *putInterceptor) {
			endOutage := loseMajority(c, "pause")
			if isPutTruncated {
				*interceptor = putInterceptor{"/owner", func(body []byte) []byte { return body[:len(body)/2] }}
			}
			interrupted := c.NewFilteredRouter(func(request *kv.Request) error {
				if request.Method == "recovery.create_system_range" {
					return errors.New("the command was interrupted")
				}
				return nil
			})
			err := recovery.Client{Router: interrupted, Deadline: c.GetDeadline()}.RecoverRanges(nil)
			if !strings.Contains(fmt.Sprint(err), "rebuild the system range") {
				t.Fatalf("RecoverRanges returned %v, expected the interruption", err)
			}
			c.KillNode(c.Nodes[2])
			if endOutage(); tryPutNewValue(c) {
				t.Fatal("the fenced majority acknowledged a write")
			}
			c.StartNode(c.Nodes[2])
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireContents()
		})
	}
}

func TestRecoveryContinuesAfterCrashOfFencingSurvivor(t *testing.T) {
	for _, namePart := range []string{"/owner", "/fence-"} {
		runWithInterceptedPuts(t, func(c *nodetest.Cluster, interceptor *putInterceptor) {
			loseMajority(c, "restart")
			*interceptor = putInterceptor{namePart, func(body []byte) []byte {
				c.Go(func() { c.KillNode(c.Nodes[2]) })
				c.Sleep(time.Second)
				return body
			}}
			if err := newClient(c).RecoverRanges(nil); err == nil || c.Nodes[2].Node != nil {
				t.Fatalf("RecoverRanges returned %v, expected a failure after the survivor's crash", err)
			}
			c.StartNode(c.Nodes[2])
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireContents()
		})
	}
}

func TestRecoveryOfSystemRangeRefusesWhileLostNodesLeadARange(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("old", "a")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[3:]...)
		endOutage := loseMajority(c, "partition")
		client := recovery.Client{Router: newPausingRouter(t, c, "recovery.apply_fence", func() {
			endOutage()
			c.PutValue("new", "a")
		})}
		if err := client.RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "still leads a range") {
			t.Errorf("RecoverRanges returned %v, expected a refusal because of a claim", err)
		}
		c.RequireContents()
	})
}

func TestHealthyRangeAcceptsWritesThroughoutRecoveryOfSystemRange(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[2:]...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[3:]...)
		isRecovered := false
		c.Go(func() {
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			isRecovered = true
		})
		for ; !isRecovered; c.Sleep(200 * time.Millisecond) {
			response := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("a")}, c.Now().Add(time.Second))
			c.RequireNoError(response.GetError())
		}
	})
}

func TestPausedRangeRecoverySeesRestartBeforeFirstRenewal(t *testing.T) {
	runWithInterceptedPuts(t, func(c *nodetest.Cluster, _ *putInterceptor) {
		endOutage := loseMajority(c, "restart")
		paused := recovery.Client{Router: newPausingRouter(t, c, "recovery.apply_fence", func() {
			endOutage()
			c.PutValue("new", "a")
		})}
		if err := paused.RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "has restarted") {
			t.Errorf("RecoverRanges returned %v, expected a refusal because of a claim", err)
		}
		c.KillNode(c.Nodes[2])
		c.RequireContents()
	})
}
