package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/groupcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
)

// groupPrefix follows counterKey. Its keys have their own history, which the other checks leave out.
const groupPrefix = "r/"

func isGroupKey(key []byte) bool { return strings.HasPrefix(string(key), groupPrefix) }

// groupState is the workload of scenario.HasKeyGroups.
type groupState struct {
	groups *groupcheck.Workload
	// areGroupsPaused is set during a recovery, which groupcheck cannot order among concurrent operations.
	areGroupsPaused     bool
	groupOperationCount int
}

// listGroupTasks returns the tasks with which the client uses the key groups and changes their ranges.
func (c *client) listGroupTasks() []func() {
	if !c.scenario.HasKeyGroups {
		return nil
	}
	return []func(){
		func() { c.runTasks(2*clientConcurrency, c.runGroupOperation, c.scenario.MaxThinkTime) },
		func() { c.runTasks(1, c.changeGroupRanges, 8*c.scenario.MaxAdminPause) },
	}
}

// setGroupRule waits first, so that boundaries may already divide groups.
func (c *client) setGroupRule() {
	c.process.Sleep(drawDuration(c.process.Random(), time.Millisecond, c.scenario.FaultPhaseDuration/2))
	for !c.isQuiescing && grouping.ChangeRule(c.router, c.groups.Rule, c.getDeadline(10*time.Second)) != nil {
		c.process.Sleep(time.Second)
	}
}

func (c *client) newGroupExecutor(timeout time.Duration) groupcheck.Execute {
	return func(request kv.Request) kv.Response { return c.router.Execute(request, c.getDeadline(timeout)) }
}

func (c *client) runGroupOperation() {
	if random := c.process.Random(); !c.areGroupsPaused {
		c.groupOperationCount++
		name, status := c.groups.RunOperation(random, c.newGroupExecutor(drawDuration(random, 200*time.Millisecond, 20*time.Second)))
		c.coverage["group "+name+": "+status.String()]++
		c.groupOperationCount--
	}
}

func (c *client) changeGroupRanges() {
	name, err := c.groups.ChangeRanges(c.process.Random(), c.router, c.getDeadline(5*time.Second))
	c.coverage[fmt.Sprintf("group %s: succeeded %t", name, err == nil)]++
}

func (c *client) pauseGroups() {
	for c.areGroupsPaused = true; c.groupOperationCount > 0; {
		c.process.Sleep(pollInterval)
	}
}

// checkGroups requires the nodes to realign the boundaries by themselves, unless the faults have kept the rule from being set.
func (c *client) checkGroups() error {
	if !c.scenario.HasKeyGroups {
		return nil
	}
	return c.waitUntil(func() error {
		state, err := admin.GetSystemState(c.router, c.getDeadline(progressTimeout))
		if err != nil {
			return err
		}
		if len(state.KeyGroups) == 0 {
			_ = grouping.ChangeRule(c.router, c.groups.Rule, c.getDeadline(progressTimeout)) // The next step checks its effect.
		}
		if err := c.checkGroupBoundaries(); err != nil {
			return err
		}
		return c.groups.ReadAllGroups(c.newGroupExecutor(progressTimeout))
	})
}

func (c *client) checkGroupBoundaries() error {
	rules, err := grouping.GetRules(c.router, c.getDeadline(progressTimeout))
	if err != nil {
		return err
	} else if len(rules) != 1 {
		return fmt.Errorf("the key group rules are %v, expected %v", rules, c.groups.Rule)
	}
	routes, err := c.listRoutes()
	for index := 0; err == nil && index < len(routes); index++ {
		err = rules.CheckBoundary(routes[index].Descriptor.Span.Start)
	}
	return err
}

// resumeGroups follows a recovery to a point that was taken after start.
func (c *client) resumeGroups(start int64, dropsPuts bool) {
	if c.scenario.HasKeyGroups {
		c.requireSuccess("key group boundaries", c.waitUntil(c.checkGroupBoundaries))
		c.requireSuccess("key groups", c.groups.RecordRecovery(start, dropsPuts, c.newGroupExecutor(progressTimeout)))
	}
	c.areGroupsPaused = false
}
