package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

// A steady log bypasses Replica.AdmitPuts, so its worker repeats those checks.
func TestSteadyLogRefusesThePutsThatItsReplicaRefuses(t *testing.T) {
	const hourMilliseconds = 3600_000
	tests := []struct {
		name           string
		prepareRequest func(*multiraft.Manager, *kv.Request)
		expected       kv.Status
	}{
		{"before the deadline", func(_ *multiraft.Manager, request *kv.Request) {
			request.Deadline = request.DeduplicationTime + hourMilliseconds
		}, kv.StatusOK},
		{"at the deadline", func(_ *multiraft.Manager, request *kv.Request) {
			request.Deadline = request.DeduplicationTime
		}, kv.StatusRetry},
		{"future stamp", func(_ *multiraft.Manager, request *kv.Request) {
			request.DeduplicationTime += hourMilliseconds
		}, kv.StatusStampExpired},
		{"expired stamp", func(_ *multiraft.Manager, request *kv.Request) {
			request.DeduplicationTime -= hourMilliseconds
		}, kv.StatusStampExpired},
		{"revoked right to the last key", func(manager *multiraft.Manager, request *kv.Request) {
			request.Authorization = &kv.Authorization{UserName: "meter"}
			manager.ReauthorizeWrite = func(request *kv.Request) error {
				if string(request.Key) == "e-last" {
					return kv.NewError(kv.StatusDenied, "the right to key %q was revoked", request.Key)
				}
				return nil
			}
		}, kv.StatusDenied},
	}
	runCluster(t, nodetest.Options{Tuning: steadyTuning}, func(c testCluster) {
		manager := getManager(c.findMember(c.describeRange(leftKey).Leader))
		for index, test := range tests {
			// A refused put closes the log, and these puts open it again.
			c.writeBusily("e", 100)
			results := kvtest.PutRecorder{}
			batch := results.NewBatch("e-other", "e-last")
			batch.Puts[0].RangeID = leftID
			batch.Puts[1].RangeID = leftID
			batch.Call.ID.Client = uint64(index + 1)
			now := manager.Scheduler.GetLogicalClock().GetTime(manager.Scheduler.Now())
			batch.Call.DeduplicationTime = kv.NewDeduplicationTime(now)
			test.prepareRequest(manager, &batch.Call.Request)
			closeCount := c.SumMetric("tierkv_steady_log_closes_total", "write")
			manager.SubmitCalls([]*kv.Call{&batch.Call})
			c.Sleep(100 * time.Millisecond)
			if status, isAnswered := results[1]; !isAnswered || status != test.expected {
				t.Errorf("%s: the results are %v, expected status %v for tag 1", test.name, results, test.expected)
			}
			isRefused := test.expected != kv.StatusOK
			if isClosed := c.SumMetric("tierkv_steady_log_closes_total", "write") > closeCount; isClosed != isRefused {
				t.Errorf("%s: the puts closed an open log: %t, expected %t", test.name, isClosed, isRefused)
			}
			if isAbsent := c.GetKey("e-last").Status == kv.StatusNotFound; isAbsent != isRefused {
				t.Errorf("%s: the key is absent: %t, expected %t", test.name, isAbsent, isRefused)
			}
			c.DeleteKeys("e-other", "e-last")
		}
	})
}
