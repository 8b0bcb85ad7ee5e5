# Small writes starved a large one in a shared `Writer`

**Found by** a model-run test on real processes.

**How it showed.** Over a link of 200 Mbit/s, one goroutine kept a default `Writer` full of 1 KB puts. Another's put of 4 MiB was still blocked after 20 s, while 491,000 later puts had passed it.

**Cause.** All blocked callers woke together, and the small writes took each freed byte.

**Fix.** The limits keep room for the caller that has waited longest. A strict queue was rejected by reasoning: under backpressure, every put would then cost a switch between goroutines.

**Test.** `TestSmallWritesLeaveCapacityToWaitingLargeWrite`.
