# The manual implied that a Redis write takes effect only within its 10 s

**Found by** reading, and confirmed by a model-run test on real processes.

**How it showed.** The disk writes of both followers were delayed by 14 s. A `SET` got `-UNKNOWN` after 10 s, reads were unavailable until 14 s, and the one at 15 s returned its value.

**Cause.** The 10 s bound when a leader accepts a write. An entry of its log commits whenever a majority returns, and later writes follow it in the log.

**Fix.** Only the rules of pipelines changed; the table of outcomes already said "even later". No fix of the code exists, since a new leader cannot tell whether the entry was acknowledged.
