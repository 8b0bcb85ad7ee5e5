package audit

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

func TestMergeRecordNamesBoundary(t *testing.T) {
	fields := describeRequest(&kv.Request{
		Kind: kv.KindRangeMethod, Method: nodeapi.MergeRange.Name, Key: []byte("l\xff\xff"),
		Value: codec.Marshal(nodeapi.MergeRequest{Boundary: "m"}),
	})
	if expected := []any{"action", "range.merge", "key", "m"}; !slices.Equal(fields, expected) {
		t.Errorf("the fields are %q, expected %q", fields, expected)
	}
}
