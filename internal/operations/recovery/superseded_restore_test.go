package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// prepareRestore returns an empty cluster, and the commands that give it user alice and a boundary at "m".
func prepareRestore(t *testing.T, source *nodetest.Cluster) (*nodetest.Cluster, map[string]func(*router.Router) error) {
	_, err := admin.ChangeUser(source.Router, access.Change{Name: "alice", IsCreate: true}, source.GetDeadline())
	source.RequireNoError(err)
	source.SplitAt("m")
	publishAll(source)
	sourceID, options := source.ReadSystemState().ClusterID, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
	_, err = backup.Create(source.Router, options)
	source.RequireNoError(err)
	killNodes(source, source.Nodes...)
	return source.StartEmptyCluster("next-"), map[string]func(*router.Router) error{
		"recover cluster": func(r *router.Router) error { return recovery.Client{Router: r}.RecoverCluster(sourceID, 0) },
		"restore": func(r *router.Router) error {
			options := options
			options.Deadline = source.Now().Add(10 * time.Minute)
			_, err := backup.Restore(r, backup.RestoreOptions{Options: options, ShouldRestoreUsers: true})
			return err
		},
	}
}

func hasRestoredBoundary(c *nodetest.Cluster) bool {
	route, err := router.CallRange(c.Router, nodeapi.DescribeRange, "m", kv.Empty{}, c.GetDeadline())
	c.RequireNoError(err)
	return route.Descriptor.Span.Start == "m"
}

// The change stands for that of another run, whose ticket and condition follow this run's last change.
func TestCheckedChangeDoesNotFollowCompletedRestore(t *testing.T) {
	for _, name := range []string{"recover cluster", "restore"} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
				c, commands := prepareRestore(t, source)
				completed, changed := sched.NewFuture[kv.Empty](c), sched.NewFuture[kv.Empty](c)
				isChecked := false
				var checkActive fencing.Condition = func() error {
					if !c.ReadSystemState().Restore.IsActive() {
						return kv.NewError(kv.StatusFailed, "the restore has ended")
					}
					isChecked = true
					_, err := completed.Wait(time.Time{})
					return err
				}
				hasAddedUser := false
				c.RequireNoError(commands[name](c.NewFilteredRouter(func(request *kv.Request) error {
					isCompletion := request.Method == "control.set_restore" || request.Method == "recovery.commit_command"
					if hasAddedUser = hasAddedUser || request.Method == "control.change_user"; hasAddedUser && isCompletion && !isChecked {
						c.Go(func() {
							_, err := admin.ChangeUser(c.Router, access.Change{Name: "bob", IsCreate: true}, c.GetDeadline(), checkActive)
							changed.Resolve(kv.Empty{}, err)
						})
						c.WaitUntil("the condition is checked", func() bool { return isChecked })
					}
					return nil
				})))
				completed.Resolve(kv.Empty{}, nil)
				_, err := changed.Wait(c.GetDeadline())
				if users := c.ReadSystemState().Users; !isChecked || err == nil || len(users) != 1 {
					t.Errorf("isChecked %t: the change gave error %v and the users %v, expected an error and only alice", isChecked, err, users)
				}
			})
		})
	}
}

func TestPausedRestoreAddsNoBoundaryAfterItsRepetition(t *testing.T) {
	for _, name := range []string{"recover cluster", "restore"} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
				c, commands := prepareRestore(t, source)
				err := commands[name](newPausingRouter(t, c, nodeapi.SplitRange.Name, func() {
					c.RequireNoError(commands[name](c.Router))
					c.MergeAt("m")
				}))
				if hasBoundary := hasRestoredBoundary(c); err == nil || hasBoundary {
					t.Errorf("the paused command gave error %v and hasBoundary %t, expected an error and false", err, hasBoundary)
				}
			})
		})
	}
}

func TestCheckedSplitDoesNotFollowAbortedRestore(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
		c, commands := prepareRestore(t, source)
		err := commands["restore"](newPausingRouter(t, c, nodeapi.SplitRange.Name, func() {
			_, err := backup.AbortRestore(c.Router, c.GetDeadline())
			c.RequireNoError(err)
		}))
		if hasBoundary := hasRestoredBoundary(c); err == nil || !strings.Contains(err.Error(), "another command") || hasBoundary {
			t.Errorf("the paused command gave error %v and hasBoundary %t, expected that it is superseded and false", err, hasBoundary)
		}
	})
}

func TestRecoveryOfRangesStopsWaitingRestore(t *testing.T) {
	for name, test := range map[string]struct {
		method       string
		isSystemLost bool
	}{
		"splits":                    {nodeapi.SplitRange.Name, true},
		"loads":                     {"backup.load_manifest", true},
		"users, with system leader": {"control.change_user", false},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(5), func(source *nodetest.Cluster) {
				source.PutValue("value", "a", "z")
				c, commands := prepareRestore(t, source)
				publishPoint(c)
				moveRange(c, "a", c.Nodes[:3]...)
				lost := c.Nodes[:3]
				if moveRange(c, keyspace.SystemKey, c.Nodes[2:]...); test.isSystemLost {
					lost = c.Nodes[1:4]
				}
				err := commands["restore"](newPausingRouter(t, c, test.method, func() {
					killNodes(c, lost...)
					c.AddNode()
					c.RequireNoError(newClient(c).RecoverRanges(nil))
				}))
				if err == nil || !strings.Contains(err.Error(), "recover range") || !c.ReadSystemState().Restore.IsActive() {
					t.Fatalf("the restore gave error %v, expected one that names the recovery and leaves it in progress", err)
				}
				c.RequireNoError(commands["restore"](c.Router))
				c.RevertExpected(keyspace.UserSpan, source.CopyExpected())
				c.RequireIntact()
			})
		})
	}
}
