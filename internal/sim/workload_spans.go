package sim

import (
	"math/rand/v2"
	"time"

	"github.com/curlew-grid/tierkv/internal/history"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
)

// counterKey follows all other keys, and changes only by compare-and-swap until the final checks.
const counterKey = "n/counter"

// drawErasedSpan favours small spans, which cut references in two and leave data around them to check.
func (w *workload) drawErasedSpan(random *rand.Rand) keyspace.Span {
	if random.IntN(4) > 0 {
		return keyspace.NewPrefixSpan(w.drawBoundary(random))
	}
	return w.drawSpan(random).Intersect(keyspace.Span{End: counterKey})
}

// deleteSpan records a range deletion as a delete of each key in its span.
func (c *client) deleteSpan(span keyspace.Span, timeout time.Duration) {
	o := history.Operation{IsWrite: true, Start: c.takeInstant()}
	err := c.router.DeleteRange(span, func(request kv.Request) kv.Response { return c.executeRequest("delete range", request, timeout) })
	o.Status, o.End = kv.GetStatus(err), c.takeInstant()
	for _, key := range c.workload.keys {
		if span.ContainsKey(keyspace.Key(key)) {
			c.recordOperation(key, o)
		}
	}
}

func (c *client) incrementCounter() {
	random := c.process.Random()
	timeout := drawDuration(random, 50*time.Millisecond, 20*time.Second)
	if current, err := c.readKey(counterKey, timeout); err == nil {
		c.writeKey(counterKey, history.NewIncrement(current, c.workload.addValue(random, c.scenario.MaxValueSize)), timeout)
	}
}

func (c *client) checkCounter() error {
	final, err := c.readKey(counterKey, progressTimeout)
	if err != nil {
		return err
	}
	count, err := c.workload.history.CheckCounter(counterKey, final)
	c.coverage["counter increments"] += int64(count)
	return err
}
