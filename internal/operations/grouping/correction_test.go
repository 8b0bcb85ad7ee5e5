package grouping_test

import (
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// newCorrectingReport has the first byte of value as its version.
func newCorrectingReport(value string) kv.Request {
	state := newNewerPut("m/1/state", value)
	state.IsCorrecting = true
	return newAtomic(newPut("m/1/h"+value[:1], value), state)
}

func TestCorrectingPutReplacesOnlyAnotherValueOfItsVersion(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		c.requireWrite(newCorrectingReport("5a"), kv.StatusOK, 0)
		c.requireWrite(newCorrectingReport("3a"), kv.StatusOK, stateSkipped)
		if count := c.SumMetric("tierkv_condition_lookups_total"); count != 1 {
			t.Errorf("%v lookups, expected none for the late report", count)
		}
		c.requireWrite(newCorrectingReport("5a"), kv.StatusOK, stateSkipped)
		c.requireWrite(newCorrectingReport("5c"), kv.StatusOK, 0)
		c.EvictAll()
		correction := c.assignID(newCorrectingReport("5b"))
		c.requireAttempt(correction, kv.StatusOK, 0)
		c.requireWrite(newAtomic(newPut("m/1/h3", "3b"), newNewerPut("m/1/state", "5d")), kv.StatusOK, stateSkipped)
		c.requireEntries("m/1/h3=3b m/1/h5=5b m/1/state=5b")

		// The retry of a correction does not undo the next one, even on another leader.
		c.requireWrite(newCorrectingReport("5e"), kv.StatusOK, 0)
		leader, _ := c.findLeader("m/1/h3")
		c.KillNode(leader)
		c.requireAttempt(correction, kv.StatusOK, 0)
		c.requireEntries("m/1/h3=3b m/1/h5=5e m/1/state=5e")
	})
}

func TestConcurrentCorrectionsLeaveTheStateOfTheNewestHistory(t *testing.T) {
	runWithRule(t, nodetest.Options{}, func(c cluster) {
		readValue := func(key string) string {
			return string(c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key)}, c.GetDeadline()).Value)
		}
		newestVersion := byte('A')
		for range 50 {
			var reports []kv.Request
			baseVersion := newestVersion
			for range 8 {
				version := baseVersion - 1 + byte(c.Random().IntN(3))
				newestVersion = max(newestVersion, version)
				reports = append(reports, newCorrectingReport(fmt.Sprintf("%c%d", version, c.Random().IntN(3))))
			}
			waitForResponse := c.startAttempts(reports...)
			for index := range reports {
				response := waitForResponse(index)
				c.RequireNoError(response.GetError())
			}
			history, state := readValue("m/1/h"+string(newestVersion)), readValue("m/1/state")
			if state == "" || state != history {
				t.Fatalf("the state is %q, expected the newest history value %q", state, history)
			}
		}
	})
}
