package rangestate

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A cluster that began before version 4 has no record of its deletions, whatever its version is now.
func TestImportNeedsHistoryOfDeletions(t *testing.T) {
	for _, test := range []struct{ hasHistory, allowsDeletedKeys, isAccepted bool }{
		{hasHistory: true, isAccepted: true},
		{allowsDeletedKeys: true, isAccepted: true},
		{},
	} {
		state := NewState(keyspace.Descriptor{ID: keyspace.FirstUserRangeID, Span: keyspace.UserSpan})
		state.Import.HasHistory = test.hasHistory
		begin := &BeginImport{ID: 1, Prefix: "old/", AllowsDeletedKeys: test.allowsDeletedKeys}
		_, err := Apply(state, &Command{BeginImport: begin}, 1, 1)
		if (err == nil) != test.isAccepted {
			t.Errorf("%+v: the error is %v", test, err)
		} else if err != nil && !strings.Contains(err.Error(), "may have been deleted") {
			t.Errorf("%+v: the error is %v, expected one that names the deletions", test, err)
		}
	}
}
