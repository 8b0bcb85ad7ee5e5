package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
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

func (c *cluster) hasFiniteRule(key string) bool {
	return c.retentionRules.FindDuration(keyspace.Key(key)) != expiry.Forever
}

// allowExpiry records a delete with an unknown outcome, since a recovered value is older than its write in the history.
func (c *client) allowExpiry(key string, start history.Instant) {
	if c.hasFiniteRule(key) {
		c.recordOperation(key, history.Operation{IsWrite: true, Status: kv.StatusUnknown, Start: start, End: c.takeInstant()})
	}
}

// resumeRetention ends the pause that a recovery may have begun.
func (c *client) resumeRetention() error {
	if c.retentionRules == nil {
		return nil
	}
	return c.changeRules(system.ChangeRetention{EndsPause: true})
}

func (c *client) changeRules(change system.ChangeRetention) error {
	current, err := retention.GetRules(c.router, c.getDeadline(progressTimeout))
	if change.Sequence = current.Sequence; err != nil {
		return err
	}
	return retention.ChangeRules(c.router, change, c.getDeadline(progressTimeout))
}

// endRetention waits for all due keys to expire, and deletes the rules.
func (c *client) endRetention() error {
	if c.retentionRules == nil {
		return nil
	}
	err := c.waitUntil(c.checkExpiry)
	for _, rule := range c.retentionRules {
		deleteRule := func() error { return c.changeRules(system.ChangeRetention{Change: expiry.Rule{Prefix: rule.Prefix}}) }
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
		if c.hasHadWrongMajority || !c.hasFiniteRule(key) {
			continue
		}
		if value, err := c.readKey(key, progressTimeout); err != nil || value != history.ValueAbsent {
			return cmp.Or(err, fmt.Errorf("key %q still has value %d", key, value))
		}
	}
	return nil
}
