package bench

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// eveningRangeDivisor makes an evening split a tenth of the initial ranges.
const eveningRangeDivisor = 10

// listEveningKeys returns the middle of each range in a run of adjacent initial ranges, in shuffled order.
func (j *job) listEveningKeys() []keyspace.Key {
	rangeCount := j.options.RangeCount
	order := newPermutation(uint32(max(1, rangeCount/eveningRangeDivisor)), j.options.Seed)
	firstRange := int(mixBits(^j.options.Seed) % uint64(rangeCount-int(order.size)+1))
	keys := make([]keyspace.Key, order.size)
	for index := range order.size {
		meter := (2*(firstRange+int(order.getElement(index))) + 1) * j.options.MeterCount / (2 * rangeCount)
		// The suffix keeps the key apart from the initial boundaries and from those of the boundaryChanger.
		keys[index] = keyspace.Key(j.checker.appendMeterPrefix(nil, uint32(meter))) + "h"
	}
	return keys
}

// changeEveningBoundaries splits at the evening keys in each evening phase, and merges them in each night phase.
// The changes start at an even pace over the first three quarters of the phase, and do not wait for each other.
func (r *scheduledRun) changeEveningBoundaries(ctx context.Context, boundaries *boundaryChanger) {
	keys := r.listEveningKeys()
	isSplit := make([]bool, len(keys))
	for index, phase := range r.schedule {
		if phase.Name != phaseEvening && phase.Name != phaseNight {
			continue
		}
		var changes sync.WaitGroup
		interval := time.Duration(phase.Seconds) * time.Second * 3 / 4 / time.Duration(len(keys))
		for keyIndex, key := range keys {
			if sleepFor(ctx, r.schedule.getStart(index)+time.Duration(keyIndex)*interval-r.getElapsed()) != nil {
				break
			}
			changes.Go(func() {
				switch {
				case phase.Name == phaseEvening && !isSplit[keyIndex]:
					isSplit[keyIndex] = boundaries.splitAt(ctx, key)
				case phase.Name == phaseNight && isSplit[keyIndex]:
					isSplit[keyIndex] = !boundaries.mergeAt(ctx, key)
				}
			})
		}
		changes.Wait()
	}
}
