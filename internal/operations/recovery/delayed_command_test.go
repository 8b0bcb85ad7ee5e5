package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// newPausingRouter returns a router that sends no request for method until it has called duringPause, at the first.
func newPausingRouter(t *testing.T, c *nodetest.Cluster, method string, duringPause func()) *router.Router {
	hasPaused, resumed := false, sched.NewFuture[kv.Empty](c)
	t.Cleanup(func() {
		if !hasPaused {
			t.Errorf("the command did not call %s", method)
		}
	})
	return c.NewFilteredRouter(func(request *kv.Request) error {
		if request.Method != method {
			return nil
		}
		if !hasPaused {
			hasPaused = true
			duringPause()
			resumed.Resolve(kv.Empty{}, nil)
		}
		_, err := resumed.Wait(time.Time{})
		return err
	})
}

func addNodes(c *nodetest.Cluster, count int) (added []*nodetest.Member) {
	for range count {
		member := c.AddNode()
		c.WaitUntil("the node joins", func() bool { return member.GetNodeID() != 0 })
		added = append(added, member)
	}
	return added
}

// runWithPausedRangeRecovery loses the majority of the user range, and also that of the system range. It pauses a
// recovery before each step that removes nodes. The recovery must then fail, and keep the writes of its pause.
func runWithPausedRangeRecovery(t *testing.T, duringPause func(c *nodetest.Cluster, isFenced bool)) {
	for _, test := range []struct {
		isSystemLost bool
		method       string
	}{{false, "recovery.commit_command"}, {true, "recovery.apply_fence"}, {true, "recovery.commit_command"}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
				moveRange(c, "a", c.Nodes[1], c.Nodes[3], c.Nodes[4])
				moveRange(c, keyspace.SystemKey, c.Nodes...)
				c.PutValue("old", "a")
				publishAll(c)
				c.Sleep(time.Second)
				if killNodes(c, c.Nodes[3:]...); test.isSystemLost {
					c.KillNode(c.Nodes[2])
				}
				var memberCount int
				paused := recovery.Client{Router: newPausingRouter(t, c, test.method, func() {
					duringPause(c, test.isSystemLost && test.method == "recovery.commit_command")
					c.PutValue("new", "a")
					memberCount = len(c.ReadSystemState().Nodes)
				})}
				if err := paused.RecoverRanges(nil); err == nil {
					t.Error("the paused recovery has succeeded")
				}
				c.Sleep(5 * time.Second)
				c.RequireContents()
				if actual := len(c.ReadSystemState().Nodes); actual != memberCount {
					t.Errorf("the cluster has %d members, expected %d", actual, memberCount)
				}
			})
		})
	}
}

func TestPausedRangeRecoveryDoesNotFollowItsRepetition(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	runWithPausedRangeRecovery(t, func(c *nodetest.Cluster, _ bool) {
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		moveRange(c, "a", addNodes(c, 3)...)
		c.Sleep(time.Minute)
	})
}

func TestPausedRangeRecoveryRemovesNoNodeThatHasReturned(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, shouldMove := range []bool{false, true} {
		runWithPausedRangeRecovery(t, func(c *nodetest.Cluster, isFenced bool) {
			if isFenced {
				// A fenced node cannot return.
				c.RequireNoError(newClient(c).RecoverRanges(nil))
				addNodes(c, 1)
				return
			}
			for _, member := range c.Nodes {
				if member.Node == nil {
					c.StartNode(member)
				}
			}
			if c.PutValue("returned", "a"); shouldMove {
				moveRange(c, "a", addNodes(c, 3)...)
				c.Sleep(time.Minute)
				killNodes(c, c.Nodes[3:5]...)
			}
			c.Sleep(5 * time.Second)
		})
	}
}

func TestPausedCommandRevivesNoUserAndNoSetting(t *testing.T) {
	for name, runCommand := range map[string]func(*router.Router, keyspace.ClusterID, backup.Options) error{
		"recover cluster": func(r *router.Router, sourceID keyspace.ClusterID, _ backup.Options) error {
			return recovery.Client{Router: r}.RecoverCluster(sourceID, 0)
		},
		"restore": func(r *router.Router, _ keyspace.ClusterID, options backup.Options) error {
			_, err := backup.Restore(r, backup.RestoreOptions{Options: options, ShouldRestoreUsers: true, ShouldRestoreSettings: true})
			return err
		},
	} {
		for _, method := range []string{"fencing.get_sequence", "control.set_settings", "retention.get_rules", "control.change_user"} {
			t.Run(name+" at "+method, func(t *testing.T) {
				nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
					_, err := admin.ChangeUser(source.Router, access.Change{Name: "alice", IsCreate: true}, source.GetDeadline())
					source.RequireNoError(err)
					source.SetRetention("m/", time.Hour)
					publishAll(source)
					sourceID, options := source.ReadSystemState().ClusterID, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
					_, err = backup.Create(source.Router, options)
					source.RequireNoError(err)
					killNodes(source, source.Nodes...)
					c := source.StartEmptyCluster("next-")
					pausing := newPausingRouter(t, c, method, func() {
						c.RequireNoError(runCommand(c.Router, sourceID, options))
						_, err := admin.ChangeUser(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
						c.RequireNoError(err)
						c.SetSetting("recovery_points", "77")
						c.SetRetention("m/", 0)
					})
					if err := runCommand(pausing, sourceID, options); err == nil {
						t.Error("the paused command has succeeded")
					}
					if state := c.ReadSystemState(); len(state.Users) > 0 || state.Settings.GetRecoveryPoints() != 77 || len(state.Retention.Rules) > 0 {
						t.Errorf("the cluster has the users %v, the rules %v and recovery_points=%d, expected none, none and 77",
							state.Users, state.Retention.Rules, state.Settings.GetRecoveryPoints())
					}
				})
			})
		}
	}
}

func TestRecoveredRangeKeepsManualBoundaryOfItsSurvivor(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		publishPoint(c)
		c.SplitAt("m")
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		route, err := router.CallRange(c.Router, nodeapi.DescribeRange, "m", kv.Empty{}, c.GetDeadline())
		if c.RequireNoError(err); route.Descriptor.Span.Start != "m" || !route.Descriptor.IsManualBoundary {
			t.Errorf("the range of key m is %+v, expected a manual boundary at m", route.Descriptor)
		}
	})
}

// The old majority returns where it reaches the bucket and clients, but not the survivor.
func TestPausedRangeRecoveryRechecksOwnershipToken(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		publishAll(c)
		c.Sleep(time.Second)
		killNodes(c, c.Nodes[:2]...)
		paused := recovery.Client{Router: newPausingRouter(t, c, "recovery.apply_fence", func() {
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, c.Nodes[2], c.Nodes[:2]...)
			c.StartNode(c.Nodes[0])
			c.StartNode(c.Nodes[1])
			c.Sleep(30 * time.Second)
			c.PutValue("new", "a")
		})}
		if err := paused.RecoverRanges(nil); err == nil || !strings.Contains(err.Error(), "has a running leader") {
			t.Errorf("RecoverRanges returned %v, expected a refusal because of the token", err)
		}
		c.KillNode(c.Nodes[2])
		c.RequireContents()
	})
}
