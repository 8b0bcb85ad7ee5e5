package resp

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestInputWaitsForMemoryAsLongAsTheServersTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{DefaultTimeout / 2, 3 * DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			connection, startTime := &limitedConnection{ctx: t.Context(), shutdownTimeout: timeout, budget: semaphore.NewWeighted(0)}, time.Now()
			_, isRefused := errors.AsType[limitError](connection.reserveBuffer(1))
			if elapsed := time.Since(startTime); !isRefused || elapsed != timeout {
				t.Errorf("the wait took %s, and isRefused is %t; expected a refusal after %s", elapsed, isRefused, timeout)
			}
		})
	}
}
