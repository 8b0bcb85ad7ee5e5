package degradation

import (
	"slices"
	"testing"
)

func TestThroughputShortfall(t *testing.T) {
	// These were measured on three throttled nodes with a backlog.
	slow := Report{CPU: Delay{Typical: 159, High: 264}, CPUPercent: 11, RequestRate: 3700, isOverloaded: true}
	busy := Report{CPU: Delay{Typical: 74, High: 88}, CPUPercent: 28, RequestRate: 51_000}
	changeReport := func(report Report, change func(*Report)) Report {
		change(&report)
		return report
	}
	for name, test := range map[string]struct {
		self        Report
		peers       []Report
		leaderShare float32
		expected    Cause
	}{
		"slow node":                     {slow, []Report{busy, busy}, usualLeaderShare, CauseCPU},
		"during its start":              {changeReport(slow, func(r *Report) { r.isStarting = true }), []Report{busy, busy}, usualLeaderShare, CauseCPU},
		"two of five":                   {slow, []Report{slow, busy, busy, busy}, usualLeaderShare, CauseCPU},
		"two of three":                  {slow, []Report{slow, busy}, usualLeaderShare, CauseNone},
		"one peer":                      {slow, []Report{busy}, usualLeaderShare, CauseNone},
		"peers too busy for a transfer": {changeReport(slow, func(r *Report) { r.CPU.Typical = 2000 }), slices.Repeat([]Report{changeReport(busy, func(r *Report) { r.CPU.Typical = 500 })}, 2), usualLeaderShare, CauseNone},
		"few leaderships":               {slow, []Report{busy, busy}, usualLeaderShare / 10, CauseNone},
		"no leadership":                 {changeReport(slow, func(r *Report) { r.RequestRate = 0 }), []Report{busy, busy}, 0, CauseNone},
		"no overload":                   {changeReport(slow, func(r *Report) { r.isOverloaded = false }), []Report{busy, busy}, usualLeaderShare, CauseNone},
		"a small difference":            {changeReport(slow, func(r *Report) { r.RequestRate = 30_000 }), []Report{busy, busy}, 1, CauseNone},
		"expensive requests":            {changeReport(slow, func(r *Report) { r.CPUPercent = 28 }), []Report{busy, busy}, usualLeaderShare, CauseNone},
		"the peers' wait":               {changeReport(slow, func(r *Report) { r.CPU = busy.CPU }), []Report{busy, busy}, usualLeaderShare, CauseNone},
		"a peer that recovers":          {slow, []Report{changeReport(busy, func(r *Report) { r.Verdict.State = StateHeld }), busy}, usualLeaderShare, CauseNone},
		"busy with a catch-up":          {changeReport(slow, func(r *Report) { r.CPUPercent, r.isStarting = 24, true }), []Report{busy, busy}, usualLeaderShare, CauseNone},
	} {
		var sensor throughputSensor
		for tick := 1; tick <= 3*minShortfallTicks; tick++ {
			expected := test.expected
			if tick < minShortfallTicks {
				expected = CauseNone
			}
			if actual := sensor.advanceTick(&test.self, test.peers, func() float32 { return test.leaderShare }); actual.Cause != expected {
				t.Errorf("%s: tick %d has the cause %v, expected %v", name, tick, actual.Cause, expected)
				break
			}
		}
	}
}
