package audit_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	_ "github.com/curlew-grid/tierkv/internal/server/node" // declares all methods, for the fuzz target too
)

var _ = kv.NewCommand[kv.Empty, kv.Empty](
	"test.pause_and_prune", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("no node serves it"), kv.MetadataMemory)

func TestDeclarationDecidesRecord(t *testing.T) {
	for _, test := range []struct {
		method   string
		request  any
		expected string
	}{
		{"test.pause_and_prune", kv.Empty{}, "action=test.pause_and_prune"},
		{"test.get_undeclared", kv.Empty{}, "action=test.get_undeclared"},
		{"control.get_system_state", kv.Empty{}, ""},
		{"verify.check_range", verify.Options{}, ""},
		{"verify.check_range", verify.Options{AcceptsUnverifiedCopies: true}, "AcceptsUnverifiedCopies:true"},
	} {
		var output bytes.Buffer
		request := &kv.Request{Kind: kv.KindRangeMethod, Method: test.method, Value: codec.Marshal(test.request)}
		audit.Recorder{Logger: slog.New(slog.NewTextHandler(&output, nil))}.RecordRequest(request, "user", nil)
		if !strings.Contains(output.String(), test.expected) || (test.expected == "") != (output.Len() == 0) {
			t.Errorf("%s of %+v gives the record %q, expected %q", test.method, test.request, output.String(), test.expected)
		}
	}
}
