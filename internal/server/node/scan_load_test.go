package node_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestFewCostlyReadsSplitTheirRange(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, test := range map[string]struct {
		request             kv.Request
		keyCount, valueSize int
		expectsSplit        bool
	}{
		"long scans":  {kv.Request{Kind: kv.KindScan, Limit: 1000}, 5000, 1, true},
		"large gets":  {kv.Request{Kind: kv.KindGet}, 20, 256 << 10, true},
		"short scans": {kv.Request{Kind: kv.KindScan, Limit: 10}, 5000, 1, false},
	} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			keys := make([]string, test.keyCount)
			for index := range keys {
				keys[index] = fmt.Sprintf("k%05d", index)
			}
			c.SetSetting("auto_split", "false")
			c.PutValue(strings.Repeat("v", test.valueSize), keys...)
			c.Sleep(time.Minute)
			c.SetSetting("split_load", "100")
			c.SetSetting("auto_split", "true")
			initialCount, random := len(c.ListRanges()), rand.New(rand.NewPCG(1, 1))
			for range 600 {
				test.request.Key = []byte(keys[random.IntN(len(keys))])
				response := c.Router.Execute(test.request, c.GetDeadline())
				c.RequireNoError(response.GetError())
				c.Sleep(40 * time.Millisecond)
			}
			if count := len(c.ListRanges()); count > initialCount != test.expectsSplit {
				t.Errorf("%s: %d ranges became %d, with expectsSplit %v", name, initialCount, count, test.expectsSplit)
			}
		})
	}
}
