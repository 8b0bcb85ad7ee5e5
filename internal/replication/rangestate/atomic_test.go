package rangestate

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// effectLog is a Sink that lists its effects.
type effectLog string

func (l *effectLog) Put(key, value []byte) { *l += effectLog(string(key) + "=" + string(value) + " ") }
func (l *effectLog) Delete(key []byte)     { *l += effectLog("-" + string(key) + " ") }

func newAtomicBatch() (kv.Request, []byte) {
	newer, _ := kv.NewNewerCondition(1)
	request, _ := kv.NewAtomicRequest(nil, []kv.Mutation{
		{Key: []byte("a"), Value: []byte("1"), Condition: newer}, {Key: []byte("b"), IsDelete: true},
		{Key: []byte("c"), Value: []byte("1"), Condition: newer},
	})
	request.ID, request.DeduplicationTime = kv.OperationID{Client: 1, Sequence: 1}, 10
	return request, AppendAtomicWrite(BeginWriteBatch(nil, 1), &request, 1<<0)
}

func TestAtomicWriteAppliesEntirelyAndOnce(t *testing.T) {
	request, batch := newAtomicBatch()
	whole, left := keyspace.NewInlineSpan(keyspace.UserSpan), keyspace.NewInlineSpan(keyspace.Span{Start: "a", End: "c"})
	deduplicator := new(Deduplicator)
	for index, step := range []struct {
		scope   WriteScope
		status  kv.Status
		effects effectLog
	}{
		{WriteScope{Span: left}, kv.StatusRetry, ""},
		{WriteScope{Span: keyspace.NewInlineSpan(keyspace.Span{Start: "b"})}, kv.StatusWrongRange, ""},
		{WriteScope{Span: whole, IsFrozen: true}, kv.StatusRetry, ""},
		{WriteScope{Span: whole, IsRestoring: true}, kv.StatusRetry, ""},
		{WriteScope{Span: whole}, kv.StatusOK, "-b c=1 "},
		{WriteScope{Span: whole}, kv.StatusOK, ""},
		{WriteScope{Span: left}, kv.StatusOK, ""},
	} {
		var effects effectLog
		statuses, err := ApplyWriteBatch(&step.scope, deduplicator, batch, &effects, nil)
		if err != nil || !slices.Equal(statuses, []kv.Status{step.status}) || effects != step.effects {
			t.Fatalf("step %d gave %v, %q and error %v, expected %v and %q", index, statuses, effects, err, step.status, step.effects)
		}
		if deduplicator, err = DecodeDeduplicator(deduplicator.AppendEncoded(nil)); err != nil {
			t.Fatal(err)
		}
	}
	if skipped := deduplicator.FindSkipped(&request); skipped != 1<<0 {
		t.Errorf("the skipped set is %b, expected 1", skipped)
	}
}

func FuzzAtomicRecord(f *testing.F) {
	_, batch := newAtomicBatch()
	for size := range len(batch) + 1 {
		f.Add(batch[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var effects effectLog
		statuses, _ := ApplyWriteBatch(&WriteScope{Span: keyspace.NewInlineSpan(keyspace.UserSpan)}, new(Deduplicator), data, &effects, nil)
		if effects != "" && !slices.Contains(statuses, kv.StatusOK) {
			t.Errorf("statuses %v have the effects %q", statuses, effects)
		}
	})
}
