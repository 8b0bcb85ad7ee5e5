package node_test

import (
	"bytes"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestRefusalOfAColdKeyIdentifiesItsObject(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("b")
		for _, keys := range [][]string{{"a1", "a2"}, {"b1"}} {
			c.PutValue("value", keys...)
			c.TierAll()
		}
		c.EvictAll()
		findObject := func(key string) []byte {
			response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key), AvoidsBucket: true}, c.GetDeadline())
			if !response.NeedsBucket() {
				t.Errorf("the response for %s is %+v, expected NeedsBucketResponse", key, response)
			}
			return response.ResumeKey
		}
		if first, second, other := findObject("a1"), findObject("a2"), findObject("b1"); !bytes.Equal(first, second) || bytes.Equal(first, other) {
			t.Errorf("the objects are %x, %x and %x, expected only the first two to be equal", first, second, other)
		}
	})
}
