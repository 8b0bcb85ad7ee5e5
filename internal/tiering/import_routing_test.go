package tiering_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestImportMethodIsRefusedOutsideItsSpan(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SplitAt("m")
		c.PutValue("value", "z")
		request := importapi.SpanRequest{Span: keyspace.NewPrefixSpan("a/"), ID: 1}
		for _, method := range []kv.Method[importapi.SpanRequest, importapi.RangeStatus]{
			importapi.DescribeRange, importapi.UploadRange, importapi.EndRange,
		} {
			if status, err := router.CallRange(c.Router, method, "z", request, c.GetDeadline()); kv.GetStatus(err) != kv.StatusInvalid {
				t.Errorf("%s returned %+v and %v, expected a refusal", method.Name, status, err)
			}
		}
		if objects := c.ListDataObjects(); len(objects) > 0 {
			t.Errorf("the bucket has %v, expected no upload", objects)
		}
	})
}
