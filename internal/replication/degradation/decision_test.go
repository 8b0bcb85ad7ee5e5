package degradation

import (
	"slices"
	"testing"
)

func TestHoldEndsIfSheddingOverloadsThePeers(t *testing.T) {
	var tracker tracker
	mild, severe := Finding{Cause: CauseCPU, Delay: 60}, Finding{Cause: CauseCPU, Delay: 200}
	overloaded := Report{Network: Delay{Typical: 80}}
	for index, step := range []struct {
		finding  Finding
		peers    []Report
		expected Verdict
	}{
		{mild, []Report{{}, {}}, Verdict{StateDegraded, mild, 1}},
		{Finding{}, []Report{overloaded, {}}, Verdict{StateHeld, mild, 1}},
		{Finding{}, []Report{overloaded, overloaded}, Verdict{}},
		{mild, []Report{{}, {}}, Verdict{}},
		{severe, []Report{{}, {}}, Verdict{StateDegraded, severe, 1}},
	} {
		if actual := tracker.advanceTick(step.finding, computePeerDelay(step.peers)); actual != step.expected {
			t.Errorf("step %d: the verdict is %+v, expected %+v", index, actual, step.expected)
		}
	}
}

func TestFindDegradation(t *testing.T) {
	slow, collecting := Delay{Typical: 200, High: 300}, Delay{Typical: 3, High: 120}
	healthy := Report{CPUPercent: 50, RequestRate: 100_000}
	slowCPU := Report{CPU: slow, Disk: slow, Network: slow, CPUPercent: 100, RequestRate: 100_000}
	saturated := Report{CPUPercent: 85, RequestRate: 100_000}
	inCollection := Report{CPU: collecting, CPUPercent: 50, RequestRate: 100_000}
	// These were measured on three healthy machines.
	busy := Report{CPU: Delay{Typical: 4, High: 14}, CPUPercent: 62, RequestRate: 133_000}
	busiest := Report{CPU: Delay{Typical: 51, High: 90}, CPUPercent: 70, RequestRate: 133_000}
	busyWithSlowDisk := Report{Disk: Delay{Typical: 50, High: 50}, RequestRate: 133_000}
	batching := Report{CPU: Delay{Typical: 4, High: 10}, CPUPercent: 75, RequestRate: 133_000}
	starved := Report{CPU: Delay{Typical: 80, High: 90}, CPUPercent: 40, RequestRate: 133_000}
	waiting := Report{CPU: Delay{Typical: 12, High: 24}, CPUPercent: 55, RequestRate: 133_000}
	overloaded := Report{CPU: Delay{Typical: 5, High: 16}, CPUPercent: 50, RequestRate: 133_000}
	mostOverloaded := Report{CPU: Delay{Typical: 50, High: 70}, CPUPercent: 35, RequestRate: 133_000}
	waitingLongest := Report{CPU: Delay{Typical: 73, High: 90}, CPUPercent: 60, RequestRate: 133_000}
	mild := Report{CPU: Delay{Typical: 23, High: 30}, CPUPercent: 50, RequestRate: 100_000}
	slowDisk, silent, responsive := Report{Disk: slow}, Report{BucketSilence: 2000}, Report{IsBucketResponsive: true}
	for name, test := range map[string]struct {
		self     Report
		peers    []Report
		expected Cause
	}{
		"slow CPU delays everything":  {slowCPU, []Report{healthy, healthy}, CauseCPU},
		"peers are saturated":         {slowCPU, []Report{saturated, saturated}, CauseNone},
		"peers collect garbage too":   {slowCPU, []Report{inCollection, healthy}, CauseNone},
		"the node has the hot ranges": {slowCPU, []Report{{RequestRate: 30_000}, {RequestRate: 30_000}}, CauseNone},
		"slow disk, saturated peers":  {slowDisk, []Report{saturated, saturated}, CauseDisk},
		"a small difference":          {Report{Disk: Delay{Typical: 10, High: 10}}, []Report{healthy, healthy}, CauseNone},
		"two of three":                {slowDisk, []Report{slowDisk, healthy}, CauseNone},
		"two of six":                  {slowDisk, []Report{slowDisk, healthy, healthy, healthy, healthy}, CauseDisk},
		"two cannot carry a third":    {busiest, []Report{busy, busy}, CauseNone},
		"five can carry a sixth":      {busiest, []Report{busy, busy, busy, busy, busy}, CauseCPU},
		"a disk beats an overload":    {busyWithSlowDisk, []Report{busy, busy}, CauseNone},
		"five busy peers beat a disk": {busyWithSlowDisk, slices.Repeat([]Report{batching}, 5), CauseDisk},
		"starved beside busy peers":   {starved, slices.Repeat([]Report{batching}, 5), CauseCPU},
		"the peers wait too":          {waitingLongest, slices.Repeat([]Report{waiting}, 5), CauseNone},
		"three overloaded nodes":      {mostOverloaded, []Report{overloaded, overloaded}, CauseNone},
		"a mild wait, two peers":      {mild, []Report{healthy, healthy}, CauseNone},
		"a mild wait, five peers":     {mild, slices.Repeat([]Report{healthy}, 5), CauseCPU},
		"one peer":                    {slowDisk, []Report{healthy}, CauseNone},
		"no path to the bucket":       {silent, []Report{responsive, responsive}, CauseBucket},
		"peers have not probed yet":   {silent, []Report{healthy, healthy}, CauseNone},
	} {
		if actual := FindDegradation(test.self, test.peers).Cause; actual != test.expected {
			t.Errorf("%s: the cause is %v, expected %v", name, actual, test.expected)
		}
	}
}
