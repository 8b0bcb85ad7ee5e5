package leaderbalance

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

func TestTransfersOfOneRound(t *testing.T) {
	for name, test := range map[string]struct {
		rates                     []float64
		delay                     time.Duration
		peerRate                  float64
		peerCPUPercent            uint8
		roundIndex, expectedCount int
	}{
		"equal ranges":                         {rates: slices.Repeat([]float64{1000}, 20), expectedCount: 4},
		"backlog":                              {rates: slices.Repeat([]float64{1000}, 20), delay: time.Second, expectedCount: 12},
		"light load":                           {rates: slices.Repeat([]float64{10}, 20)},
		"saturated peers":                      {rates: slices.Repeat([]float64{1000}, 20), peerCPUPercent: 85},
		"one hot range":                        {rates: []float64{100_000, 10, 10, 10}},
		"small ranges, at first":               {rates: slices.Repeat([]float64{100}, 1000)},
		"small ranges, later":                  {rates: slices.Repeat([]float64{100}, 1000), roundIndex: 9, expectedCount: 64},
		"thousands of ranges":                  {rates: slices.Repeat([]float64{10}, 4096), roundIndex: 9},
		"thousands of ranges in an overload":   {rates: slices.Repeat([]float64{10}, 4096), delay: overloadDelay, roundIndex: 9, expectedCount: 512},
		"thousands of ranges with a backlog":   {rates: slices.Repeat([]float64{10}, 4096), delay: time.Second, roundIndex: 1, expectedCount: 1024},
		"the same later":                       {rates: slices.Repeat([]float64{10}, 4096), delay: time.Second, roundIndex: 9, expectedCount: 2048},
		"a backlog that leaves few answers":    {rates: slices.Repeat([]float64{1}, 4096), delay: time.Second, peerRate: 100_000, expectedCount: 512},
		"the first round of an overload":       {rates: slices.Repeat([]float64{10}, 4096), delay: overloadDelay, expectedCount: 128},
		"the same beside equally loaded peers": {rates: slices.Repeat([]float64{10}, 4096), delay: overloadDelay, peerCPUPercent: 85, peerRate: 40_000},
		"a third of the peers' requests":       {rates: slices.Repeat([]float64{1000}, 20), peerRate: 58_000},
		"the same in an overload":              {rates: slices.Repeat([]float64{1000}, 20), peerRate: 58_000, delay: overloadDelay, expectedCount: 4},
		"busy peers without a queue":           {rates: slices.Repeat([]float64{1000}, 20), delay: overloadDelay, peerCPUPercent: 85, expectedCount: 4},
	} {
		self := nodeLoad{id: 1, delay: admission.DelayRange{Low: max(test.delay, 10*time.Millisecond)}}
		var ranges []rangeLoad
		for _, rate := range test.rates {
			ranges, self.rate = append(ranges, rangeLoad{rate: rate, followers: []keyspace.NodeID{2, 3}}), self.rate+rate
		}
		peers := []nodeLoad{{id: 2, cpuPercent: test.peerCPUPercent, rate: test.peerRate}, {id: 3, cpuPercent: test.peerCPUPercent, rate: test.peerRate}}
		transfers := planTransfers(self, ranges, listReceivers(self, peers), test.roundIndex)
		if count := len(transfers); count != test.expectedCount {
			t.Errorf("%s: %d transfers, expected %d", name, count, test.expectedCount)
		}
	}
}
