package rangestate

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestKnownIssueRequestsExceedMemoryLimit(t *testing.T) {
	const putCount = 16
	newer, _ := kv.NewNewerCondition(1)
	var mutations []kv.Mutation
	for index := range putCount {
		mutations = append(mutations, kv.Mutation{Key: fmt.Append(nil, "key", index), Value: []byte("1"), Condition: newer})
	}
	request, err := kv.NewAtomicRequest(nil, mutations)
	request.ID, request.DeduplicationTime = kv.OperationID{Client: 1, Sequence: 1}, 10
	batch, deduplicator := AppendAtomicWrite(BeginWriteBatch(nil, 1), &request, 1<<putCount-1), new(Deduplicator)
	_, applyErr := ApplyWriteBatch(&WriteScope{Span: keyspace.NewInlineSpan(keyspace.UserSpan)}, deduplicator, batch, new(effectLog), nil)
	testcheck.RequireNoError(t, err, applyErr)
	testcheck.ExpectFailure(t, deduplicator.EstimateCount() > putCount, "each skipped put keeps a record, although it adds no byte to the log that admission counts")
}
