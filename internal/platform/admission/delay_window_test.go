package admission

import "testing"

func TestOverloadLastsFromARefusalUntilTheSaturationEnds(t *testing.T) {
	for _, hasRefusal := range []bool{false, true} {
		var window DelayWindow
		if hasRefusal {
			window.ObserveRefusal()
		}
		// Paced routers leave the queue empty in every second tick.
		for tick := range 10 * delaySampleCount {
			if tick%2 == 0 {
				window.observeDelay(SaturatedDelay)
			}
			window.AdvanceTick()
		}
		if window.GetRange().IsOverloaded() != hasRefusal {
			t.Errorf("with hasRefusal %t, IsOverloaded is %t", hasRefusal, !hasRefusal)
		}
		for range 2 * delaySampleCount {
			window.AdvanceTick()
		}
		if window.GetRange().IsOverloaded() {
			t.Error("the overload has outlasted the saturation by 2 s")
		}
	}
}
