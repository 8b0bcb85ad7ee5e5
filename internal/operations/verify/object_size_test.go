package verify_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestObjectThatIsTruncatedAfterItsTablesIsRepaired(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		c.TierAll()
		name, data := damageOnlyObject(c, "missing")
		c.RequireNoError(c.Bucket.Put(name, data[:len(data)-1], c.GetDeadline()))
		requireObjectProblems(t, c, name, 1, true)
		c.RequireIntact()
	})
}
