package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

func TestOnlyProposedDeletionsTakeRoomInTheMap(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		start := strings.Repeat("m", 4000)
		span := keyspace.Span{Start: keyspace.Key(start), End: keyspace.Key(start + "x")}
		proposalCount := int(deletion.MaxEncodedBytes/deletion.MeasureSpan(span).EncodedBytes) + 1
		for index := range proposalCount {
			g.a.HandleCall(&kv.Call{Request: g.newPut(fmt.Sprint(index), "value"), Response: kv.Response{Status: statusPending}})
			g.a.proposeBatch()
		}
		if len(g.a.writes.proposals) != proposalCount || !g.a.hasRoomForDeletion(span) {
			t.Errorf("%d proposed puts leave no room for a range deletion, or are fewer than %d", len(g.a.writes.proposals), proposalCount)
		}
		for range proposalCount {
			request := g.newPut(start, "")
			request.Kind, request.Value, request.End = kv.KindDeleteRange, nil, []byte(span.End)
			g.a.HandleCall(&kv.Call{Request: request, Response: kv.Response{Status: statusPending}})
		}
		if g.a.hasRoomForDeletion(span) {
			t.Error("the proposed range deletions take no room")
		}
		if g.runUntilIdle(); g.a.proposedDeletionBytes != 0 {
			t.Errorf("%d bytes count as proposed after apply", g.a.proposedDeletionBytes)
		}
	})
}
