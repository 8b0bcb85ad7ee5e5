# Execution model

**Problem.** One seeded thread has to drive the production code of a whole cluster, and the same code has to carry 667,000 puts/s on real cores.

**Options.**

1. Callbacks everywhere. Deterministic by construction, but an upload, a snapshot or a merge becomes a hand-written state machine, and those are where the bugs are.
2. Goroutines under `testing/synctest`. It fakes the clock but not the order of goroutines, so a seed does not replay.
3. Blocking code on a small `Scheduler` interface: goroutines in production, `iter.Pull` coroutines in the simulator.

**Choice.** Option 3 for everything that waits, and pure packages for everything that decides. The price is a ban on `go`, channels and timers inside a node,
which a test enforces. The simulator switches tasks only at blocking calls, so it cannot find a data race; the race detector on real processes covers that.

**Replica ownership.** A split's child cannot stay on its parent's worker, or all ranges would end up on one. So range ID modulo worker count picks the worker,
and a split or merge spans two workers. Instead of message passing between them, a task takes a worker's mutex briefly, and holds a per-replica lease across
disk writes. The commit of the checkpoint batch is the one atomic point; the two in-memory updates follow it separately.

**Checkpoints hold the log tail.** With the unapplied entries and the vote inside the checkpoint, freeing the oldest WAL segment is always "checkpoint these
replicas", even for a range that has no quorum and cannot apply.

**One request path.** Range and node methods ride on the client stream. Giving the system range the empty key removed a second routing mechanism.

**The directory is soft state.** Logging 12,000 leader changes per failover in the system range would buy nothing, since the directory is a hint anyway. A new system
leader rebuilds it from one round of reports.

**Bootstrap from one replica.** Creating three replicas at once needs an atomic step on three nodes. One replica plus ordinary joins and moves needs none; user
writes are refused until three voters exist.

The first end-to-end run (init, join, put, split, tier, evict, merge, verify, failover, in simulated time) passed without a change.
