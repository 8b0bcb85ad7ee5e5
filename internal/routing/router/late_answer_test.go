package router

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestLateAnswerDecidesAbandonedWrite(t *testing.T) {
	expectedStatuses := map[kv.Status]kv.Status{
		kv.StatusOK: kv.StatusOK, kv.StatusConditionFailed: kv.StatusConditionFailed,
		kv.StatusRetry: kv.StatusUnknown, kv.StatusInvalid: kv.StatusUnknown,
	}
	for name, answerDelay := range map[string]time.Duration{"stall": time.Second, "timeout": 5 * time.Second} {
		for lateStatus, expected := range expectedStatuses {
			t.Run(name+"/"+lateStatus.String(), func(t *testing.T) {
				runWithFixture(t, func(f *fixture) {
					f.requireStatus(newGet("k"), kv.StatusNotFound)
					expiryTime := time.Now().Add(answerDelay + time.Second)
					f.scriptAttempts(func(call *kv.Call, _ func() kv.Response) {
						f.setPaused("n1", name == "stall")
						time.AfterFunc(answerDelay, func() {
							f.setPaused("n1", false)
							call.Complete(kv.Response{Status: lateStatus})
						})
					}, func(call *kv.Call, _ func() kv.Response) {
						if time.Now().Before(expiryTime) {
							call.Complete(kv.Response{Status: kv.StatusRetry})
						} else {
							call.Complete(kv.Response{Status: kv.StatusStampExpired, DeduplicationTime: call.DeduplicationTime + 1})
						}
					})
					f.requireStatus(newPut("k", "v"), expected)
				})
			})
		}
	}
}
