# Healthy nodes failed readiness probes under steady writes (fixed)

**Symptom.** Without a fault, 3% to 10% of probes failed on 18 to 30 nodes with "the node is behind", and `node wait-ready` was delayed.

**First cause.** A leader applies an entry once a majority has synced it, which may be before its own sync. Its own progress record is always in the probing state, which `IsCaughtUp` took as the need for a snapshot. A live leader now always counts as caught up.

**Second cause.** After a split or a change of leader, no follower is caught up until its first answer, and one report in that moment failed a probe. The coordinator now needs a lag in three consecutive reports before it fails a probe that passes. Any lag keeps a failing probe failing, and `node wait-ready` still waits for every lag.

**Rejected.** A grace period in the new leader. It would hide a follower that really is behind after each transfer, and a rolling restart transfers all the time.

**Test.** `TestProbesPassUnderSteadyLoad` in internal/cluster/control.
