package fencing_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

type command = func(*router.Router) error

func newUserCommand(change access.Change) command {
	return func(r *router.Router) error {
		_, err := admin.ChangeUser(r, change, time.Time{})
		return err
	}
}

func newSettingCommand(value string) command {
	return func(r *router.Router) error { return admin.SetSetting(r, "gc_paused", value, time.Time{}) }
}

func newNodeCommand(state system.NodeState) command {
	return func(r *router.Router) error { return admin.SetNodeState(r, []keyspace.NodeID{2}, state, time.Time{}) }
}

func TestDelayedAttemptDoesNotUndoLaterCommand(t *testing.T) {
	grant, token := &access.Grant{Prefix: "m/", Rights: access.RightRead}, new(access.HashToken("token"))
	create := newUserCommand(access.Change{Name: "u", IsCreate: true})
	for name, commands := range map[string][2]command{
		"grant":   {newUserCommand(access.Change{Name: "u", Grant: grant}), newUserCommand(access.Change{Name: "u", Revoke: grant})},
		"token":   {newUserCommand(access.Change{Name: "u", AddToken: token}), newUserCommand(access.Change{Name: "u", RemoveToken: token})},
		"user":    {newUserCommand(access.Change{Name: "u", IsDelete: true}), create},
		"setting": {newSettingCommand("false"), newSettingCommand("true")},
		"node":    {newNodeCommand(system.NodeDraining), newNodeCommand(system.NodeActive)},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.RequireNoError(create(c.Router))
				deliverAttempts := c.RecordAttempts(commands[0])
				c.RequireNoError(commands[1](c.Router))
				expected := c.ReadSystemState()
				deliverAttempts()
				if actual := c.ReadSystemState(); !reflect.DeepEqual(actual, expected) {
					t.Errorf("the state is %+v, expected %+v", actual, expected)
				}
			})
		})
	}
}

// The first command has ended with an unknown outcome, and the second finds nothing to change.
func TestCommandWithoutEffectCancelsEarlierAttempt(t *testing.T) {
	changeRules := kv.NewUndeclaredMethod[fencing.Request[system.ChangeRetention], kv.Empty]("retention.change_rules")
	for name, second := range map[string]command{
		"cancellation": func(r *router.Router) error { return fencing.CancelAttempts(r, time.Time{}) },
		"rule": func(r *router.Router) error {
			return retention.ChangeRules(r, system.ChangeRetention{Change: expiry.Rule{Prefix: "m/"}}, time.Time{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				delayed := fencing.Request[system.ChangeRetention]{
					Ticket: system.Ticket{Sequence: c.ReadSystemState().Commands.Sequence, ID: 2},
					Change: system.ChangeRetention{Change: expiry.Rule{Prefix: "m/", Duration: expiry.Duration(time.Hour)}},
				}
				c.RequireNoError(second(c.Router))
				_, err := router.CallRange(c.Router, changeRules, keyspace.SystemKey, delayed, c.GetDeadline())
				if rules := c.ReadSystemState().Retention.Rules; kv.GetStatus(err) != kv.StatusConditionFailed || len(rules) > 0 {
					t.Errorf("the delayed attempt gave error %v and rules %v", err, rules)
				}
			})
		})
	}
}

func TestConcurrentCommandsAllTakeEffect(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		const userCount = 300
		deadline := c.Now().Add(10 * time.Second)
		c.RequireNoError(sched.RunParallel(c.Process, userCount, userCount, func(index int) error {
			_, err := admin.ChangeUser(c.Router, access.Change{Name: fmt.Sprint("u", index), IsCreate: true}, deadline)
			return err
		}))
		if count := len(c.ReadSystemState().Users); count != userCount {
			t.Errorf("the cluster has %d users, expected %d", count, userCount)
		}
	})
}

func TestRequestWithoutTicketIsRefused(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		method := kv.NewUndeclaredMethod[system.SetSettings, *system.State](control.SetSettings.Name)
		request := system.SetSettings{Assignments: []settings.Assignment{{Name: "gc_paused", Value: "true"}}}
		if _, err := router.CallRange(c.Router, method, keyspace.SystemKey, request, c.GetDeadline()); kv.GetStatus(err) != kv.StatusInvalid {
			t.Errorf("the error is %v, expected an invalid argument", err)
		}
	})
}
