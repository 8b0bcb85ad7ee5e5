# `bench meters` sent up to 27,000 uncounted puts a second

**Found by** a model-run test of the status page, which showed far more requests than `--rate`.

**Cause.** Each split and merge has two probes of up to 1,000 puts a second. Merges wait while a node is down, and another starts every 0.9 s.

**Fix.** More than four probes share the rate of four, and the progress line shows that rate.

**Rejected.** Slowing a probe as its change lasts would shorten the measured delay of a slow merge on a healthy cluster.

**Cost.** With N changes at once, from three on, a measured delay can be N/2 ms too short.

**Test.** `TestProbesOfWaitingChangesShareOneRate`.
