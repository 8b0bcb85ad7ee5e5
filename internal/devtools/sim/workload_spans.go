package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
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
	if c.process.Random().IntN(8) == 0 {
		c.deleteUnusedSpans(span.Start, timeout)
	}
}

// deleteUnusedSpans deletes enough spans without a key that their range rewrites its tables and prunes its deletions.
func (c *client) deleteUnusedSpans(prefix keyspace.Key, timeout time.Duration) {
	const spanCount = 70
	c.coverage["bursts of range deletions"]++
	_ = sched.RunParallel(c.process, spanCount, spanCount, func(index int) error {
		span := keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("%s\x01unused/%02d/", prefix, index)))
		request := kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End)}
		c.executeRequest("delete unused range", request, timeout)
		return nil
	})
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
