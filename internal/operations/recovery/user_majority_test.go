package recovery_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestRecoveryRefusesWhileLostNodesLeadUserRange(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		resumeNodes := pauseUserMajority(c)
		client := recovery.Client{Router: newPausingRouter(t, c, "recovery.check_owner_stopped", func() {
			resumeNodes()
			c.PutValue("new", "a")
		})}
		if err := client.RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "still leads a range") {
			t.Errorf("RecoverRanges returned %v, expected a refusal because of a claim", err)
		}
		c.RequireContents()
	})
}

func TestRecoveryContinuesAfterCyclesDropSurveyedPoint(t *testing.T) {
	runWithSeparateSystemRange(t, version.Cluster, func(c *nodetest.Cluster, _ keyspace.RangeID) {
		c.SetSetting("recovery_points", "1")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:2]...)
		client := recovery.Client{Router: newPausingRouter(t, c, "recovery.check_owner_stopped", func() {
			for range 4 {
				c.CollectGarbage()
			}
		})}
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireContents()
	})
}

// claimHookStore calls afterListing after each listing of all claims, and beforePut before each put of a claim.
type claimHookStore struct {
	objstore.Store
	*claimHooks
}

type claimHooks struct {
	afterListing, beforePut func()
	// beforeTokenPut precedes each put of the owner record.
	beforeTokenPut func()
}

func (s claimHookStore) PutIfVersion(name string, body []byte, expected objstore.Version, deadline time.Time) error {
	if s.beforeTokenPut != nil && strings.HasSuffix(name, "/owner") {
		s.beforeTokenPut()
	}
	return s.Store.PutIfVersion(name, body, expected, deadline)
}

func (s claimHookStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	objects, nextToken, err := s.Store.List(prefix, token, deadline)
	if s.afterListing != nil && strings.HasSuffix(prefix, "/claim-") {
		s.afterListing()
	}
	return objects, nextToken, err
}

func (s claimHookStore) Put(name string, body []byte, deadline time.Time) error {
	if s.beforePut != nil && strings.Contains(name, "/claim-") {
		s.beforePut()
		deadline = time.Time{}
	}
	return s.Store.Put(name, body, deadline)
}

// runWithClaimHooks places the user range on the first three of six nodes, and the system range on the others.
func runWithClaimHooks(t *testing.T, test func(*nodetest.Cluster, *claimHooks)) {
	options, hooks := newRangeOptions(6), new(claimHooks)
	options.WrapStore = func(store objstore.Store) objstore.Store { return claimHookStore{store, hooks} }
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[3:]...)
		moveRange(c, "a", c.Nodes[:3]...)
		c.PutValue("old", "a")
		publishAll(c)
		c.Sleep(time.Second)
		c.Nodes[0].IsStopAllowed, c.Nodes[1].IsStopAllowed = true, true
		test(c, hooks)
	})
}

func setUserMajorityCut(c *nodetest.Cluster, isCut bool) {
	for _, member := range c.Nodes[:2] {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: isCut}, member, c.Nodes[2:]...)
	}
}

// loseUserMajority starts an outage of the first two nodes. After it, they reach no other node.
func loseUserMajority(c *nodetest.Cluster, outageName string) (endOutage func()) {
	setUserMajorityCut(c, true)
	endMajorityOutage := loseMajority(c, outageName)
	return func() {
		endMajorityOutage()
		setUserMajorityCut(c, true)
	}
}

// requireRefusalAfterWrite writes through the lost nodes after endOutage, which precedes the exclusion, and kills them.
func requireRefusalAfterWrite(t *testing.T, c *nodetest.Cluster, endOutage func()) {
	isAcknowledged := false
	client := recovery.Client{Router: newPausingRouter(t, c, "recovery.commit_command", func() {
		endOutage()
		isAcknowledged = tryPutNewValue(c)
		killNodes(c, c.Nodes[:2]...)
	})}
	if err := client.RecoverRanges(nil); !isAcknowledged || !strings.Contains(fmt.Sprint(err), "may have acknowledged writes") {
		t.Fatalf("RecoverRanges returned %v with isAcknowledged=%t, expected a refusal after a write", err, isAcknowledged)
	}
	setUserMajorityCut(c, false)
	c.StartNode(c.Nodes[0])
	c.StartNode(c.Nodes[1])
	if response := c.GetKey("a"); string(response.Value) != "new" {
		t.Errorf("the get returned %+v, expected the acknowledged value", response)
	}
}

func TestRecoveryKeepsWritesOfUserMajorityThatReturnsBeforeFence(t *testing.T) {
	for outageName := range outages {
		t.Run(outageName, func(t *testing.T) {
			runWithClaimHooks(t, func(c *nodetest.Cluster, _ *claimHooks) {
				requireRefusalAfterWrite(t, c, loseUserMajority(c, outageName))
			})
		})
	}
}

// The write lease comes from the system leader, and the bucket receives no claim.
func TestRecoveryKeepsWritesOfUserMajorityThatReachedSystemLeader(t *testing.T) {
	runWithClaimHooks(t, func(c *nodetest.Cluster, hooks *claimHooks) {
		endOutage := loseUserMajority(c, "pause")
		hooks.beforePut = func() { c.Sleep(time.Minute) }
		requireRefusalAfterWrite(t, c, func() {
			endOutage()
			setUserMajorityCut(c, false)
			c.Sleep(10 * time.Second)
			setUserMajorityCut(c, true)
		})
	})
}

// The lost nodes get write leases from a system leader that fails before it stores their requests with its next token.
func TestRecoveryKeepsWritesOfUserMajorityThatReachedFailedSystemLeader(t *testing.T) {
	runWithClaimHooks(t, func(c *nodetest.Cluster, hooks *claimHooks) {
		endOutage := loseUserMajority(c, "pause")
		returnMajority := sync.OnceFunc(func() {
			leader := c.FindSystemLeader()
			// The first claims arrive within the write leases, but after an exclusion that does not wait.
			claimTime := c.Now().Add(25 * time.Second)
			hooks.beforePut = func() { c.Sleep(claimTime.Sub(c.Now())) }
			hooks.beforeTokenPut = func() { c.Sleep(time.Minute) }
			endOutage()
			setUserMajorityCut(c, false)
			c.PutValue("replicated", "a")
			setUserMajorityCut(c, true)
			c.KillNode(leader)
			hooks.beforeTokenPut = nil
			c.StartNode(leader)
			if !tryPutNewValue(c) {
				t.Error("the lost nodes acknowledged no write")
			}
		})
		// The reports follow the watch, and precede the exclusion.
		client := recovery.Client{Router: c.NewRouter(), Deadline: c.GetDeadline(), ReportLoss: func(string) { returnMajority() }}
		if err := client.RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), "still leads a range") {
			t.Fatalf("RecoverRanges returned %v, expected a refusal because of a claim", err)
		}
		setUserMajorityCut(c, false)
		if response := c.GetKey("a"); string(response.Value) != "new" {
			t.Errorf("the get returned %+v, expected the acknowledged value", response)
		}
	})
}

func TestSystemLeaderGrantsNoLeaseDuringExclusion(t *testing.T) {
	runWithClaimHooks(t, func(c *nodetest.Cluster, hooks *claimHooks) {
		endOutage := loseUserMajority(c, "pause")
		returnMajority := func() {
			hooks.afterListing = nil
			endOutage()
			for _, member := range c.Nodes[:2] {
				c.SetLinkFaults(nodetest.LinkFaults{}, member, c.Nodes[3:]...)
			}
			request := kv.Request{Kind: kv.KindPut, Key: []byte("a"), Value: []byte("new")}
			if newClientAt(c, c.Nodes[:2]...).Router.Execute(request, c.Now().Add(8*time.Second)).Status == kv.StatusOK {
				t.Error("the lost nodes acknowledged a write after the last check")
			}
		}
		client := recovery.Client{Router: newPausingRouter(t, c, "recovery.commit_command", func() { hooks.afterListing = returnMajority })}
		client.Deadline = c.GetDeadline()
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireContents()
	})
}

func TestUserMajorityAcknowledgesNothingAfterLastListingOfClaims(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for outageName := range outages {
		t.Run(outageName, func(t *testing.T) {
			runWithClaimHooks(t, func(c *nodetest.Cluster, hooks *claimHooks) {
				endOutage, acknowledgement := loseUserMajority(c, outageName), sched.NewFuture[bool](c)
				returnMajority := func() {
					hooks.afterListing = nil
					endOutage()
					// The attempts continue after the token that ends the announcement.
					c.Go(func() {
						isAcknowledged := false
						for endTime := c.Now().Add(20 * time.Second); !isAcknowledged && c.Now().Before(endTime); c.Sleep(50 * time.Millisecond) {
							isAcknowledged = tryPutNewValue(c)
						}
						acknowledgement.Resolve(isAcknowledged, nil)
					})
					c.Sleep(8 * time.Second)
				}
				client := recovery.Client{Router: newPausingRouter(t, c, "recovery.commit_command", func() { hooks.afterListing = returnMajority })}
				c.RequireNoError(client.RecoverRanges(nil))
				if isAcknowledged, err := acknowledgement.Wait(c.GetDeadline()); isAcknowledged || err != nil {
					t.Errorf("the puts ended with isAcknowledged=%t and error %v, expected neither", isAcknowledged, err)
				}
				c.RequireContents()
			})
		})
	}
}

// pauseUserMajority pauses the first two nodes. After resumeNodes, they reach no other node.
func pauseUserMajority(c *nodetest.Cluster) (resumeNodes func()) {
	c.Sleep(time.Second)
	for _, member := range c.Nodes[:2] {
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, c.Nodes[2:]...)
		c.PauseNode(member)
	}
	return func() {
		c.ResumeNode(c.Nodes[0])
		c.ResumeNode(c.Nodes[1])
	}
}
