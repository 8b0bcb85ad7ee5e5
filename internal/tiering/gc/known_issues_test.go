package gc_test

import (
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// Only the lost object could tell that it has no key between the prefixes.
func TestKnownIssueLostObjectOutlastsPrefixDeletions(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		c.PutValue("value", "m/1/a", "m/2/a")
		c.EvictAll()
		deleteObjectsOf(c, "m/")
		c.DeleteRange(keyspace.NewPrefixSpan("m/1/"))
		c.DeleteRange(keyspace.NewPrefixSpan("m/2/"))
		testcheck.ExpectFailure(t, c.CollectGarbage().LostObjects > 0, "the lost object stays referenced")
	})
}
