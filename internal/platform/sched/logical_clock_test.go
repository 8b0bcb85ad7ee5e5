package sched_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const year = 365 * 24 * time.Hour

func TestWallClockErrorLeavesDurationsIntact(t *testing.T) {
	err := sched.NewSimulation(0).Run(func(p *sched.Process) {
		start, clock := p.Now(), p.GetLogicalClock()
		for index, wallError := range []time.Duration{year, 0, -year} {
			p.SetWallClockError(wallError)
			p.Sleep(time.Second)
			now, elapsed := p.Now(), time.Duration(index+1)*time.Second
			if now.Sub(start) != elapsed || now.Round(0).Sub(start) != elapsed+wallError {
				t.Errorf("after %s with a wall clock error of %s, the time went from %s to %s", elapsed, wallError, start, now)
			}
			if logical := clock.GetTime(now).Sub(start); logical != year+elapsed {
				t.Errorf("the logical clock advanced by %s, expected %s", logical, year+elapsed)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
