# The time to recover from a power loss of all nodes

**Problem.** A power loss stalled 24 nodes five times as long as a crash ([M3](bugs/power-loss-costs-peers-squared.md)). The rules for floors have caused several data losses, so the cost had to change without them.

## Where the time goes

24 nodes shared three CPUs, with 18,000 ranges, 8,000 puts/s and their data on tmpfs. Each run had a crash of all nodes, and 25 s later a power loss, which also removes the records under `/dev/shm`.
The builds alternated, without PGO, on a machine whose other CPUs were overloaded. The table has the median run of three, in seconds from the kill.

| | Crash | Power loss, before | Power loss, now |
|---|---|---|---|
| Started: half, 90%, last | 1.3, 1.5, 1.5 | 1.9, 2.1, 2.2 | 2.0, 2.2, 2.5 |
| Disk confirmed | 1.7, 1.8, 1.9 | 18.8, 26.4, 37.2 | 6.5, 8.0, 10.1 |
| Caught up with all leaders | 2.4, 2.5, 2.6 | 19.9, 30.1, 37.9 | 7.8, 9.1, 12.1 |
| **Longest stall of a range** | **3.3** | **36.4** | **10.1** |
| The other two runs | 4.0, 13.0 | 27.4, 39.9 | 7.0, 22.6 |
| Failed puts in the three runs | 0, 0, 191 | 1,786 to 3,416 | 0, 0, 906 |
| Of the first 45 CPU seconds: start and replay | | 3.0 | 3.1 |
| Making, encoding and decoding answers | | 4.6 | 1.8 |
| Computing floors | | 11.7, and not finished | 2.4 |
| Saving them | | 0.2 | 0.2 |
| Surveys | | 1.5, and not finished | 1.3 |
| Ticks, mostly of waiting replicas | | 4.1 | 2.5 |
| Idle | | 0 | 3.1 |

In the last run the same work took up to twice the CPU time, and the crash was slow too. Three earlier runs, with the last steps below, had stalls of 6.4 to 7.5 s, against 4.1 to 4.9 s after the crash.

**The limit** is the crash's time: the same replay and elections, plus one round trip and three syncs. No CPU was idle until 90% of the disks were confirmed, so the nodes were computing and not waiting.

On a quiet machine, one run each of `1499e0fa` had no wrong answer. The target of 10 s is met on six nodes, and **missed on 24**. The old build did not run beside these.

| Cluster | Longest stall | Failed puts | Afterwards |
|---|---|---|---|
| 24 nodes on eight CPUs, 48,000 ranges, 30,000 puts/s | 11.5 s, and 4.3 s after a crash; the bug's report had 36 and 7.4 s | 6 | The ratio of 2.7 fails the limit of 2.5 in `power_loss_recovery.py`. The run was not profiled. |
| Six nodes of two cores, real disks, 18,000 ranges, 525,000 puts/s (60% of their peak) | 4.6 s | 0 | Started after 2.3 to 2.5 s, and confirmed after 2.9 to 3.2. The p99 was 15 ms again after 12 s. Nodes led 2,442 to 3,696 ranges at first, and 2,913 to 3,094 after about 30 s. |

**A shared pass.** Requests now share one pass over the replicas and its encoding, through the `sched.SharedCall` that the survey uses too. The pass begins after each of its requests has arrived, and each answer still waits for its own sync, so the evidence is that of a request that was served a little later.
With 24 nodes on three CPUs and 18,000 ranges, making answers fell from 2.2 to 0.6 of the first 31 CPU seconds. The stall fell from 12.9 to 9.7 s, but that after the crash also did, from 9.6 to 7.1 s: one run each, on a busy machine.
`power_loss_recovery.py` then passed once, with 9.9 s against 5.4 s and 2 failed puts, on CPUs that other processes used too. Decoding was under 1 s of those profiles, so omitting unshared ranges would gain little.

**What stands in the way.** Each node still decodes three entries for each range of the cluster. A waiting replica also costs a tick every 100 ms. Both are mostly cache misses.

## The changes, and why each keeps the evidence

| Step | Stall in one run | Why the result is the same |
|---|---|---|
| Before | 48.9 s | |
| Cached bounds, packed answers, a shared save and a shared survey | 12.9 s | See below |
| One pass for all queued answers | 7.5 s | See below |
| [First elections by former leaders](bugs/restart-leaves-leaders-on-first-nodes.md) | 6.4 s against 6.8 s; the busiest node led 980 ranges instead of 1,648, where 750 is even | Only timers change |

The first step's parts were not timed alone. In the first 12 s of the profiles, they cut the floors from 7.7 to 4.2 CPU seconds and the answers from 7.0 to 1.2.

- **Cached bounds.** `ComputeBound` is unchanged. An answer without a replica of the range, from a node that no known descriptor of it names, adds only zeros to its maxima and is neither a witness nor a learner.
  So `AnswerSet` omits such answers, and keeps a result until another answer or the local descriptor changes. A property test compares it with the full computation, and fails for each of eight mutations of these conditions.
- **Every answer still visits every range.** A replica's state can change between two answers, and the last one must cover a replica that has appeared meanwhile.
- **Batches.** The answers that wait for the mutex are all stored, then applied to each range in their order, and saved once, all under one hold of the mutex. Stored answers that have not taken effect existed before, during the wait for remaining voters.
  A peer still confirms nothing until its answer's floors are durable.
- **Packed answers** have the same fields. A property test compares them with the CBOR form, which a request of release 0.4 still gets.
- **The shared survey** begins after the caller's request has arrived, so after the caller's confirmation, and the conditions on its ranges are the same. The caller discards it if it can reach a node that the survey lacks.

Eight nodes, of which four ran release 0.4, lost power twice with the releases exchanged in between. All disks were confirmed by all peers within about 2 s.
The simulator has no planted bug for these paths: its rollbacks follow a second without faults, which the peers' records expose without floors. The directed tests in internal/server/node cover floors, and also pass if every cluster shares its surveys.

## Rejected

| Option | Why |
|---|---|
| Answer only for ranges that name the caller, as the bug's report proposed | Unsafe. A voter that has not applied the caller's addition would count as a witness with an empty log. `TestFloorIncludesLogOfVoterThatHasNotAppliedTheMove` has the case. |
| Let the request list the caller's ranges | A rollback can have erased a replica, which only a later answer reveals. The earlier answers would have to be requested again, from peers that may have failed since. |
| Visit only the ranges that contain the sender | Eight times fewer visits, but no simple argument for a replica whose descriptor changes between answers |
| A pass for each answer, with only the save shared | Built first. The passes still took 4.2 CPU seconds, and every other user of the mutex had to complete the pending save. |
| Accumulate leaders over several surveys | It would succeed sooner while leaderships move, but changes the condition |

**Wrong guesses.** That a cached bound would make a pass free: a visit still cost 0.85 µs. And that elections alone made the leaders uneven: nodes also declared themselves degraded during the elections, and gave up all of theirs.

## The question for separate machines

Is this what made 24 machines take 90 s or more? Their power loss dropped unsynced writes, but was no reboot, so it may have left the records under `/dev/shm`. The cause would then be the overload after the restart, and not the evidence.
`tools/fleet power-off` removes the record, and `tools/fleet timeline` prints the first three rows of the table above.
