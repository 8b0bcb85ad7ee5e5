package control

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

func TestSlowTransfersStartForAShareOfTheRangesEachSecond(t *testing.T) {
	for rangeCount, expectedCount := range map[int]int{300: maxConcurrentTransferCount, 9000: 512} {
		startCount := 0
		err := sched.NewSimulation(1).Run(func(process *sched.Process) {
			c := newCoordinator(&service{Services: &nodeapi.Services{Scheduler: process}}, 1)
			for range rangeCount / 3 {
				process.Go(func() {
					defer c.acquireTransferSlot(rangeCount)()
					startCount++
					process.Sleep(2 * time.Second)
				})
			}
			process.Sleep(time.Second)
		})
		if err != nil || startCount != expectedCount {
			t.Errorf("%d of %d ranges began a transfer within a second, expected %d; error %v", startCount, rangeCount, expectedCount, err)
		}
	}
}
