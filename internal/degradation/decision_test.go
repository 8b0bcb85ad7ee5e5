package degradation

import "testing"

func TestFindDegradation(t *testing.T) {
	slow, collecting := Delay{Typical: 200, High: 300}, Delay{Typical: 3, High: 120}
	healthy := Report{CPUPercent: 50, RequestRate: 100_000}
	slowCPU := Report{CPU: slow, Disk: slow, Network: slow, CPUPercent: 100, RequestRate: 100_000}
	saturated := Report{CPUPercent: 85, RequestRate: 100_000}
	inCollection := Report{CPU: collecting, CPUPercent: 50, RequestRate: 100_000}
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
		"one peer":                    {slowDisk, []Report{healthy}, CauseNone},
		"no path to the bucket":       {silent, []Report{responsive, responsive}, CauseBucket},
		"peers have not probed yet":   {silent, []Report{healthy, healthy}, CauseNone},
	} {
		if actual := FindDegradation(test.self, test.peers).Cause; actual != test.expected {
			t.Errorf("%s: the cause is %v, expected %v", name, actual, test.expected)
		}
	}
}
