package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/expiry"
	"github.com/curlew-grid/tierkv/internal/history"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/retention"
	"github.com/curlew-grid/tierkv/internal/system"
)

// drawRetentionRules returns nested rules that are short enough to expire keys during the faults.
func drawRetentionRules(random *rand.Rand) expiry.Rules {
	draw := func() expiry.Duration { return expiry.Duration(drawDuration(random, time.Second, 20*time.Second)) }
	return expiry.Rules{
		{Prefix: "m/00", Duration: draw()}, {Prefix: "m/001/", Duration: expiry.Forever},
		{Prefix: "m/002/1", Duration: draw()}, {Prefix: "m/02", Duration: draw()},
	}
}

// setRetentionRules keeps trying until the final checks, since faults may have begun. It sets the exceptions first.
func (c *client) setRetentionRules() {
	for index, rule := range slices.Backward(c.retentionRules) {
		change := system.ChangeRetention{Sequence: system.RetentionSequence(len(c.retentionRules) - 1 - index), Change: rule}
		for retention.ChangeRules(c.router, change, c.getDeadline(progressTimeout)) != nil {
			c.process.Sleep(time.Second)
		}
	}
}

// countUndetectableClocks notes when a range's majority may have wrong clocks without having seen a step.
func (c *cluster) countUndetectableClocks() {
	count := 0
	for _, m := range c.machines {
		if m.clockOffset != 0 || m.hasStartedWithWrongClock {
			count++
		}
	}
	c.hasHadWrongMajority = c.hasHadWrongMajority || count > 1 || count > 0 && !c.hasBootstrapped
}

// recordLifetimes tells the history from when on each value may have expired.
func (c *cluster) recordLifetimes() {
	for key, operations := range c.workload.history {
		duration := c.retentionRules.FindDuration(keyspace.Key(key))
		if duration == expiry.Forever {
			continue
		} else if c.hasHadWrongMajority {
			duration = 1
		}
		for _, o := range operations {
			o.Lifetime = time.Duration(duration)
		}
	}
}

// endRetention waits for all due keys to expire and deletes the rules, so that later checks need not allow for expiry.
func (c *client) endRetention() error {
	if c.retentionRules == nil {
		return nil
	}
	err := c.waitUntil(c.checkExpiry)
	for index, rule := range c.retentionRules {
		change := system.ChangeRetention{Sequence: system.RetentionSequence(len(c.retentionRules) + index)}
		change.Change.Prefix = rule.Prefix
		deleteRule := func() error { return retention.ChangeRules(c.router, change, c.getDeadline(progressTimeout)) }
		err = cmp.Or(err, c.waitUntil(deleteRule))
	}
	err = cmp.Or(err, c.readAllKeys())
	c.recordLifetimes()
	c.retentionRules = nil
	return err
}

// checkExpiry fails while a key under a rule has a value.
func (c *client) checkExpiry() error {
	for _, key := range c.workload.keys {
		if c.hasHadWrongMajority || c.retentionRules.FindDuration(keyspace.Key(key)) == expiry.Forever {
			continue
		}
		if value, err := c.readKey(key, progressTimeout); err != nil || value != history.ValueAbsent {
			return cmp.Or(err, fmt.Errorf("key %q still has value %d", key, value))
		}
	}
	return nil
}
