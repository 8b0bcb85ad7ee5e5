# Slow syncs made elections repeat for tens of seconds

**Found by** a model-run check of the floors, on real processes.

**How it showed.** With five replicas and syncs of 200 ms on all nodes, a failover took 10 to 36 s. At 400 ms, some ranges had no leader 120 s after a restart.

**Cause.** A candidate or voter gave an election 150 to 300 ms at first, but up to four syncs pass between two of its steps. So each election was interrupted by the next.

**Fix.** The election timer adds four times the recent latency of the WAL's syncs, which is a maximum that decays with each sync. The first campaign after a failure is as early as before.

**Failed attempt.** The latency of the last batch of the replica's worker. It is missing or stale on an idle worker, and many elections still took three terms.

**Cost.** On a slow disk, or shortly after a stall, a failed campaign is repeated up to 3 s later. A node with a fast disk does not allow for the slow disks of others, beyond its backoff.

That limit and the disks of others were [the next bug](slow-syncs-outlast-election-timer.md).

**Test.** `TestFailoverOfFiveWithSlowSyncs` in internal/server/node.
