# The probes of an open circuit breaker kept missing a throttled bucket's capacity

**Found by** `TestManyTablesAreMovedToThrottledBucket`, after an unrelated change had shifted its random numbers. Before that change, one of 24 seeds failed too. It was not tried on real processes.

**How it showed.** A bucket served a quarter of the requests, but a witness had 691 consecutive failures. No overflow object was confirmed, and no write succeeded for five minutes.

**Cause.** The oldest throttled read retries every 2 ms, so the breaker sent its probes exactly 200 ms apart. The bucket gained a token every 50 ms, and each probe came 27 ms later, when another client had taken it.

**Fix.** The delay between probes is random, from 100 to 300 ms.

**Cost.** None on average. The end of an outage can be noticed 100 ms later.

**Test.** `TestProbesDoNotKeepThePhaseOfARateLimit` in internal/platform/objstore.
