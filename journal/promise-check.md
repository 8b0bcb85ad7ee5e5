# Checking the promises on real processes

A model that had written none of the product listed the promises ([guarantees.md](../docs/guarantees.md)), built the fault test and
ran it. It changed no product code; it reported each failure, and others fixed it.
Another such model repeated the check from `98e55e4` on. It wrote the fixes of bugs 10 and 12, so its check of those two is not independent.
A third repeated it from `7897728` on. It added two tests and changed no product code.

## Design

| Problem | Choice | Why |
|---|---|---|
| Porcupine's memory is quadratic in a key's history, and a run has millions of operations | The 16 contended keys change every 2 s | The earlier keys also turn cold, which gives P4 its reads. Checking 7 million operations takes about a minute. |
| An overwrite can hide a lost write | A fifth of the calls put a key that is never written again | |
| A partition needs the sender of each connection, and all come from 127.0.0.1 | The proxy looks the socket up in `/proc` | Parsing the peer frame would miss gRPC, which carries snapshots, and S3. |
| A thin client fails at once while its node is down, and thousands of unknown writes would excuse any read | gRPC calls wait for the connection | |
| A `Writer`'s writes of one key overlap, so the history accepts any order | Only the last acknowledged write of a burst is recorded | A read of an earlier one is then a value that nobody wrote. |
| Backups force uploads, which would change the fault test's workload | A second test runs the same faults with backups | |

## The checks can fail

Each bug was planted with `go build -overlay`, with the edits of the simulator's planted bugs, and got one run of 55 s with three replicas.

| Planted bug | Result |
|---|---|
| Read without ReadIndex | 6 keys not linearizable |
| No span check after a read's wait | 31 keys |
| Drop a tombstone early | 29 keys |
| Evict a pending table | 641 keys; `verify` reports divergence |
| No deduplication | 9 keys |
| Skip the GC epoch check | Reads fail on a deleted object |
| Trust an old disk | The restored node keeps its ID |
| Widen a reference at merge | **Survived**, also a run of 5 minutes. Only the simulator finds it. The guess is that the operator compacts too often for a table to outlive two splits and merges. |
| Acknowledge before sync (six machines, 300 IOPS, 8 power losses of all) | 21 keys with three replicas, 40 with five |
| Never sync the WAL or checkpoints (six machines, 1 power loss of all) | The nodes lose their identity, and no write succeeds again |
| Expire keys 4 s early (`TestRetentionHoldsUnderFaults`, 30 s) | A key expired early |
| Serve without a lease (`TestPausedMajorityServesNothingAfterRecovery`) | Both removed nodes returned the old value and acknowledged a write |

## Runs on one machine

Each had a VM of 8 cores to itself or shared it with up to two others, and ran the main job at 5,000 puts/s (1,000 in the 15 s runs). Operations are those in the checked history; the main job's are extra.
A dash means that the count was not kept.

| Commit | Replicas | Planned | Faults | Operations | Result |
|---|---|---|---|---|---|
| before `ce69828` | 3 | 4 min | 11 | – | **Bug 3** |
| before `ce69828` | 5 | 4 min | 43 | – | Passed |
| after `ce69828`, fills and kills only | 3 | 2 × 3 min, 3 × 8 min | – | – | Four passed; one lost a node's port to an outgoing connection (harness problem 1) |
| before `ce69828`, on the development machine | 3 | 15 s | 8 | 25,451 | Passed |
| `dff0b76`, on the development machine | 3 | 15 s | 5 | – | **Bugs 1 and 2** |
| after `ce69828` | 3 | 30 min | – | – | **Bug 4** after 4 min |
| after `ce69828` | 5 | 30 min | 254 | 3,618,601 | **Bug 4** after 22 min |
| `0eb179b` | 3 | 30 min | 418 | 7,058,401 | Passed |
| `0eb179b` | 5 | 30 min | 370 | 6,052,700 | Passed |
| `0eb179b`, seeds 2 and 3 | 3 | 2 × 12 min | – | 1,311,367; 810,567 | Passed; **bug 3** |
| `0eb179b` | 3; 5 | 2 × 3 min | – | 379,793; 356,297 | Passed |
| `4a4a287` | 3; 5 | 2 × 10 min | – | 792,528; 596,508 | Passed |
| `4a4a287`, fills and kills only | 3 | 4 × 10 min | 114 fills | 2,541,033 | Passed |
| `4a4a287` with debug logs, fills and wipes only | 3 | 8 × 6 min | about 140 fills | – | Six passed; **bug 3** twice, once unreported (harness problem 2) |
| `201a551`, fills and wipes only | 3 | 4 × 6 min | 65 fills | 1,952,383 | Three passed; **bug 3** once |
| `547f89b` | 3; 5 | 6 runs | – | – | Stopped after a minute: the commit lacked the fix to be tested |
| `1174718` | 3 | 30 min | 594 | 6,629,477 | Passed |
| `1174718` | 5 | 30 min | – | – | **Bug 3** after 8 min: a follower refused a 135 MB snapshot, then two nodes were isolated. It recovered when the partition healed. |
| `e2486d7` | 3 | 30 min | 581 | 6,333,269 | Passed. The slowest `ErrDiskLimit` took 5.18 s at the client, over the documented 5 s. |
| `e2486d7` | 5 | 30 min | 490 | 4,345,201 | Passed |
| `7cbfc6c` | 3; 5 | 2 × 22 min | 365; 283 | 1,910,338; 1,567,049 | Passed |
| `7cbfc6c`, fills and wipes only | 3 | 4 × 12 min | – | – | Unknown: the output was not kept |

From here on, "Faults" leaves out the degraded bucket that accompanies half of them, and runs from `81acd39` on include the `Writer`'s bursts. The slowest `ErrDiskLimit` took 2.1 s.

| Commit | Replicas | Planned | Faults | Operations | Result |
|---|---|---|---|---|---|
| `e61a826`, nodes and clients with `-race`, 1,000 puts/s on the overloaded development machine | 3 | 3 min | 11 | 49,397 | **Bug 5**; no data race |
| `81acd39`, nodes with `-race`, likewise | 3 | 3 min | 11 | 90,309 | Passed; no data race |
| `e61a826` with backups, likewise without `-race` | 3 | 2 × 55 s | 6; 20 | –; 75,314 | Harness problem 3; passed after its fix |
| `a0bb7d7` | 3 | 30 min | 364 | 7,263,459 | Passed; at least 15 uses of overflow objects |
| `a0bb7d7` | 5 | 30 min | 310 | 4,274,084 | Passed; at least 30 |
| `79fb0e9` | 3 | 25 min | 294 | 3,787,674 | Passed; at least 15 |
| `e40633a` | 5 | 21 min | 235 | 3,766,793 | Passed; at least 4 |
| `a0bb7d7` with backups | 3 | 8 min | 98 | 3,071,856 | **Bug 6**. 190 backups finished, and the five that were restored were correct. |
| `cb9125f` with backups | 3 | 8 min | 46 | 507,097 | **Bugs 7 and 8**; it ended after 6 min, so no backup was restored |
| The changes of `87edbfd` and `fe7b6cf` with backups, on 8 shared cores and tmpfs | 3 | 8 min | 77 | 1,377,421 | Passed; 108 backups finished |
| Likewise, with that of `c96747c` | 3 | 8 min | 56 | 497,772 | **Bug 9** |
| `3e4d62a`, likewise | 3 | 8 min | 95 | 2,506,514 | Passed; 160 backups finished, and 8 snapshots were stored in the bucket, the slowest in 7.2 s |
| `98e55e4` | 3; 5 | 2 × 6 min | 74; 57 | 1,222,009; 1,180,288 | Passed |
| `98e55e4` with backups | 3 | 6 min | 69 | 2,060,777 | Passed; 134 backups finished |
| `98e55e4`, nodes and clients with `-race`, 1,000 puts/s on the overloaded development machine | 3 | 3 min | 11 | 87,991 | Passed; no data race |
| `7c1749f` | 3 | 30 min | 386 | 6,450,711 | Passed |
| `7c1749f` | 5 | 30 min | 315 | 4,581,576 | Passed |
| `7c1749f` with backups | 3 | 8 min | 98 | 2,355,529 | Passed; 168 backups finished |
| `f599165` | 3; 5 | 2 × 5 min | 75; 54 | 1,356,956; 927,974 | Passed |
| `7897728` | 3; 5 | 2 × 25 min | 313; 294 | 5,175,183; 3,310,726 | Passed |
| `ab86b7c` with backups | 3 | 7 min | 70 | 2,502,762 | Passed; 149 backups finished |
| `ab86b7c` with retention | 3 | 7 min | 66 | 1,555,774 | Passed, with 329,234 more calls on expiring keys |
| `a460d66` | 3; 5 | 2 × 8 min | 104; 91 | 1,760,164; 1,292,385 | Passed |
| `88a08a4` | 3; 5 | 2 × 4 min | 53; 42 | 1,100,471; 777,727 | Passed |

From `98e55e4` on, all but the run with `-race` used the profile-guided binary of `make build`. The budget did not allow the long runs or the backup test again after the fixes of bugs 10 to 12.

## Runs on separate machines

Six servers of 2 cores each ran a node of a three-replica cluster and a node of a five-replica one. A seventh machine ran `s3sim` and `tierkv-check`.
A power loss killed the processes and dropped every write that was not synced.

| Commit | Length | Power losses: all, one | Other faults | Operations: 3; 5 replicas | Result |
|---|---|---|---|---|---|
| before `ce69828` | 150 s | 11, 8 | | 142,145; 116,656 | Passed |
| after `ce69828` | 15 min | 23, 22; over half at 300 IOPS | 19 partitions, 11 slow disks (10 or 40 IOPS), 4 lossy networks | 835,072; 704,508 | Passed |
| `0eb179b` | 270 s | 15, 9; all at 300 IOPS | | 114,192; 117,165 | Passed |
| `e2486d7` | 20 min | – | – | – | Unknown: the output was not kept |
| after `e2486d7` | about 4 min | 15, 9; all at 300 IOPS | | 27,977; 30,570 | Passed |
| `a0bb7d7` | 20 min | 26, 19; 32 at 300 IOPS | 13 partitions, 9 slow disks (20 IOPS), 4 lossy networks | 818,995; 793,926 | Passed; no node lost its ID |
| `c7fe3a1` | 5 min | 8, 4; all at 300 IOPS | 2 partitions | 74,656; 62,035 | Passed; no node lost its ID |
| `98e55e4` | 5 min | 7, 7; all at 300 IOPS | 4 partitions | 114,051; 95,523 | Passed |
| `7c1749f` | 13 min | 22, 13; 21 at 300 IOPS | 15 partitions, 5 slow disks (20 IOPS), 2 lossy networks | 450,706; 417,705 | Passed; no node lost its ID. The logs showed **bug 12**. |
| `f599165` | 270 s | 7, 7; all at 300 IOPS | 4 partitions | 65,019; 53,635 | Passed; no node lost its ID, and all 110 starts finished |
| `7897728` | 11 min | 11, 1; 8 at 300 IOPS | | 883,190; 823,543 | Passed; no node lost its ID, and all 144 starts finished |

From `98e55e4` to `f599165`, they had the fault test's settings, but a `disk_limit` of 2 GiB. The checks allow errors during faults. In the last two of those the main job got 5,006 and 3 with three replicas,
and 1 and 3,432 with five. The guess is timeouts behind the capped disks; they were not analyzed.

The run of `7897728` had 384 MiB, so that WAL segments were recycled: a node of the three-replica cluster went through about 100, and `/proc` showed them open with `O_DIRECT|O_DSYNC`.
These machines' power loss keeps every direct write, so the run tests the recovery of such segments, but **cannot show a missing `O_DSYNC`**. Only the simulator drops direct writes, and it does not run that system call. `TestSyncedDirectWriteUsesSynchronousDescriptor` checks the flag.

At `50033c9`, one three-replica cluster on five such servers passed 7 minutes with 18 power losses of one server, one of all, two partitions and seven slow disks.

## Runs of the simulator

| Commit | First seed | Seeds | Result |
|---|---|---|---|
| `98e55e4` | 390,000,000; 391,000,000 | 846; 6,378 | Passed |
| `98e55e4`, built with `-cover` | 39,200,000 | 1,492 | Passed. They ran every statement of the packed log but one panic, and all of `tickBlockedLog`, `recycleSegment` and `deliverEvents`. |
| `7c1749f` | 400,000,000 | 108,448 | **Bug 10** (seed 400,800,538) and **bug 11** (seed 400,606,933) |
| `7c1749f` with the change of `1b34637` | 410,000,000 | 2,494 | Passed |
| `102d15e` | 420,000,000 | 12,899 | Passed |
| `ab86b7c`, overwriting each recycled entry buffer, with values of up to 3,000 bytes | 7,257,000,000 and five more, a million apart | 1,561 | Passed |

Each bug struck once in 108,448 seeds, so the later seeds are too few to show that it is gone. The replays and the directed tests are the evidence for that.

## Bugs

No run of unmodified code lost an acknowledged write or gave a wrong answer. Bugs 6 and 8 were wrong error reports, bug 11 exceeded the disk limit, and the others stopped or delayed progress.

1. **A merge or move kept re-adding a node that was gone.** It chose its target nodes once and retried until its deadline, which the command line does not set.
   If one was wiped meanwhile, the dead ID stayed a learner, and the range could not split or merge. Fixed: such a move fails, and the merge plans again.
2. **`range tier --evict` waited a minute for a replaced node, then failed.** Fixed: it skips a node that has left.
3. **A voter that needs a large snapshot deadlocks with the upload that would shrink it.** After a bucket outage, one range held 111 to 135 MiB that was not uploaded, with a
   `disk_limit` of 256 MiB. A lagging voter must store the snapshot beside its old copy, and refuses it. If the range needs that voter for its majority, it cannot commit the upload either.
   The first guess was that only a move could leave such a majority, and `5d481f9` closed that path. Debug logs then showed two more: another replica is wiped, or
   both followers lag. `7cbfc6c` addresses the second, which ended by itself once the bucket returned. The first stayed open at that time: it struck in 2 of 12 runs of only fills and wipes.
   `status` warned of it, and guarantees.md listed it. It is inside the fault model, so the test was not changed to avoid it.
   [Overflow objects](overflow-objects.md) fixed it later.
4. **A restarted node stayed unconfirmed for minutes while the bucket failed 30% of requests.** Its boot check read one witness object for each node that had ever
   suspected it, and started again after any error, so with 14 objects about one attempt in 300 succeeded. Fixed in `8b9d48b`: each request is retried by itself.
5. **Followers acknowledged range deletions faster than they applied them.** Each deletion costs a checkpoint that holds all unapplied entries, so the lag fed itself.
   With nodes built by `-race` on an overloaded machine, both followers of a range wrote 700 MB of checkpoints to the leader's 150 MB, and the child of its next split had no leader
   for over two minutes. In simulated time, 10 s of deletions with followers' syncs of up to 20 ms delayed a failover by 6.6 s, and 60 s by over 30 s.
   Fixed in `7339dd3`: a follower queues at most four. `TestFailoverIsQuickAfterRangeDeletionsOnSlowFollowers` fails before it and passes after.
6. **A backup reported intact objects as damaged**, in 3 of 193 commands, while the bucket corrupted the bodies of GETs. It gave up after four bad reads of an object, even if each was bad
   elsewhere. Fixed in `cb9125f`: a chunk is read until two reads agree.
7. **Storing a snapshot in a throttled bucket took minutes.** After a fill, a voter refused a snapshot of 150 MB, and the third voter was then killed with the bucket limited to
   20 requests a second, which cold reads also used. Each hot table cost a PUT and a HEAD, and the transfer was still running at the limit of two minutes. The range served again once the killed node returned.
   It is inside the fault model, so the test was not changed. Fixed by [fewer, larger requests](overflow-objects.md#a-throttled-bucket).
8. **`backup create` exited with 4 when its timeout passed during the upload**, where backup.md says 3. It is fixed in the command, with a test.
9. **A node refused all writes as overloaded while a snapshot waited for the bucket**, where `ErrDiskLimit` is promised. [Fixed](overflow-objects.md#two-more-stalls) in `3e4d62a`.
10. **`range compact` rewrote a merged range once for each range that it had absorbed.** The command sends one call per range, and those that a merge refused were all retried on the merged range.
    Each rewrite took about 12 s, and two minutes did not suffice. Fixed in `1b34637`: the calls share an ID, and a leader skips a span that it has compacted for that ID.
    With the ID taken from the clock, which keeps the seed's trace, the step ends after 23 s. `TestCompactionRewritesMergedRangesOnce` has 12 rewrites before the fix and 3 after.
    Its first bound, 2, was a wrong guess: the three are of different spans.
11. **A node allocated 3,182,592 bytes with a limit of 3,145,728** while it caught up after 8 s of disk errors. Each split or erasure writes the unapplied log into a checkpoint again,
    and the commands in that log were not counted. Fixed in `102d15e`. Its author replayed the seed with the fix enabled from that node's last start, and it passed.
12. **Some starts wrote 90% of `--memory-limit`.** Of 302 starts on separate machines, three took 16 to 31 s, and six had not finished by the next power loss. No check failed; the counts of `node started` differed between two nodes of one machine.
    The first guess was a lost wake-up caused by the new way of calling `fdatasync`, since a 3 s deadline had fired 15 s after the launch. A loop of restarts instead showed a running thread and up to 2.7 GiB resident.
    `requestHugePages` allocates the whole heap once, and the runtime sometimes zeroed it. Fixed in `8ea8af2` by an allocation that is never zeroed.
    On a VM, 9 of 138 starts exceeded 2 GiB before the fix. After it, the largest of 539 had 159 MiB, and the slowest took 0.29 s. No test in the repository covers it.

## Harness problems

1. The test ports, 12,000 to 31,999, overlapped the VMs' ephemeral range, so a restarted node once found its port taken. Later runs each had a network namespace with Linux's default range.
2. The disk-limit check accepted any number of unknown outcomes, so a run passed although a range answered nothing for three minutes. A writer now fails after two minutes without a success or `ErrDiskLimit`.
3. The first run of the backup test reported 10 keys as not linearizable. The five that were inspected were a `Writer`'s keys, which a backup had read in the middle of a burst,
   and whose intermediate writes the history omits. Such a read is now skipped, only if the backup began before the burst ended.
4. On a machine with a load average near 100, one partition made nodes outside it suspect each other for 40 s. The guess is the proxy, which reads a table of 5,000 sockets for each connection.
5. The first run of the fence test timed out after its checks of the fence had passed. The harness starts the first node with only its own address in `--join`, so it could not rejoin once removed. The test now restarts it first.

## Review of changes to the fault tests

A second model, which had written none of the product and none of these changes, read each one.

| Change | Verdict |
|---|---|
| `9dd0a10`: service is required after each node's crash at the disk limit | Stricter |
| `98ddb29`, `9e41ef6`: range deletions, a counter and a bound on frames in the simulator | Stricter |
| `f8bfd19`, and later edits of planted bugs | As strict: the same bugs at their new lines, and one more |
| `510e3a3`, `3d19b2f`: clocks and goroutines are banned only in files that the simulator runs | As strict. It checks determinism, not a promise. |
| `69d3eea` | A comment |
| `7471904`: a longer wait in the fault "snapshots during a split" | As strict. It lengthens a fault and no timeout. |
| `547f89b`: drains are ended before recovery is checked | As strict. A drain that the test could not undo is still a fault, and the timeout is the same. |
| `c6f6f1e`: the write probe leaves out the counter | **Weaker**: a range with only that key got no final write. Restored in `ae56779`. |
| `bb1e830`, `7233659`: the fault "full voter", profiles, overflow objects in the final comparison with the bucket | Stricter. A regression seed's search fails at the first seed that fails. |
| `d75bfe0`: overwritten puts are left out of a first linearizability check | As strict. An omitted put can always go just before the write that its interval contains, so no violation passes. |
| `e6b12da`: the simulated stream copies each frame | As strict, and needed since senders reuse frames. It cannot show a receiver that keeps a borrowed frame; runs with `-race` nodes can. |
| `nodetest`: traffic counts, zones, at most nine join addresses | As strict |
| `9cf2a3d`: the fault test takes three cluster slots | As strict: the same limits, faults and seed |
| `e3a675d`: directories are sampled every 20 ms instead of 2 ms; the test of retired files needs `-full` | **Weaker** sampling. Restored in `ae56779` for directories above half their limit. CI still runs the moved test. |
| `e068b0e`: the interrupted restore is interrupted synchronously | Stricter: it also names the step that must fail |
| `7469351`: the benchmark's stall counts a wait that a newer put's acknowledgement ended | Stricter |

The model of the repeated check read every change to a test from `3df07d4` to `f599165`. None touches the fault test's faults, limits or checks, or the simulator's.

| Change | Verdict |
|---|---|
| The simulator draws `CachedReplicaCount` | Stricter: half of the seeds use the workers' other event order, which otherwise needs over 256 replicas a worker |
| The random Raft schedules pack logs; the inbox test checks the backlog report | Stricter |
| The log's size is checked only for `Core` | As strict for the product. The status field is gone, so the reference implementation lost that one assertion. |
| `21d70c7`: the small range of the rewrite budget has 60 MiB instead of 250 | As strict: it follows the new threshold, and a case just above it was added |
| `7112a23`: no sleeps of zero; `37439bc`: a fixed clock for the status page | As strict |
| `7c1749f`: the yielder's bound is a constant | As strict: still 4 ms, although the time slice grew |
| `98e55e4`: process tests build with `-pgo=off` | The same checks, but **no longer on the binary that ships**, unless `-program` names it |
| `f599165`: two regression searches start at seed 5 | As strict for their events. Seeds 1 to 4 of both profiles pass, so it hides no failure. |

The second model also read the code that reuses memory (memtable chunks, Raft entries, frames, GET bodies, checkpoint buffers, the `Writer`'s table), the parallel WAL replay,
the skipped scans and the bucket label, and found no wrong answer.

## Review of the changes up to `60eeeb0`

A reviewer who wrote none of them read the changes against I1 to I15.

| Fault | Test that failed before the fix |
|---|---|
| `recover range` fell back to the recovery point if the bucket lacked one newer object. That silently revived every value since, although the survivor had hot copies. | `TestObjectThatWasLostAfterThePointRevivesNothing` |
| It left out a survivor's unapplied range deletions whenever it built on the point. | `TestUnappliedDeletionHidesKeysOfThePoint` |

It still does not check the objects that the point names, so it discards their hot copies even if the bucket has lost them.

Reading found no wrong answer in grouped applies, skipped ticks, compact messages, the split without an election, range tombstones, skipped cold runs, the log's tail, retention or relayed requests.
Collection beside a silent range is safe because a reference never outgrows its table's span in the object's directory (I1), and an unreadable directory keeps the object.
442 seeds passed in a build that overwrote every recycled `bytepool.Sized` slice, memtable chunk and cache chunk, and deferred applies from the first write on.
Two conditions each keep a later leader of the parent from inheriting a split's child. `TestLaterLeaderOfParentDoesNotInheritChild` fails if both are removed.

| Changed test | Verdict |
|---|---|
| `TestDailyRetentionLevelsOff`: periods 4 and 5 against 3 | As strict: the same 20%, where a linear leak now gives 67% instead of 50% |
| The same test: means instead of peaks | **Weaker** against brief growth. It now checks both. |
| The simulator allows retirements during its recoveries | **Weaker**: a survivor could retire unnoticed. Now only the lost machines may. |
| The simulator's I15 check watches only the retired WAL | As strict: every member has a WAL, and one call deletes all three directories. It would miss a deletion of the others alone. |
| The simulator's `confirm-disk` | Stricter than before. After damage, a node that is merely down still counts as lost. |
| The simulator deletes its retention rules before the recoveries | As strict, but no seed covers a recovery under a rule. |
| `TestCompactionRewritesMergedRangesOnce` | Stricter: at most 2 compactions instead of 3, and 12 without the mechanism |
| `overflowFollower` | As strict: the wait adds the assertion that the follower catches up. |
| `TestSilentRangeKeepsItsObjectsAndOthersAreCollected` | As strict for the silent range. It fails without the directory check. |
| `TestSurvivorOfThreeNodesKeepsAllWrites` | The wait is right, since P1 promises only a majority. It fails if unapplied entries are ignored. |
| `TestFullDiskKeepsMoreOfTheRangesThatItLeads` | As strict: the same bounds over eight rounds. It fails with a ratio of two. |
| The same test over 24 rounds, with an age ratio of 8 | The rounds are as strict, but the bounds had become **weaker**: they accepted age ratios of 4 and 8, which give 3.2 and 5.5. The lower bound is now 4. |
| `growLogTail` spaces its writes by 2 ms | As strict: both versions catch four planted bugs in the log tail on 6 of 6 seeds, and only the old one fails without a bug, on 2. |
| `TestStalledDiskGivesUpLeadership` | As strict: leaders now leave before the stall timeout, and readiness is checked 200 ms after it. |
| `TestRequestsAreRelayedAroundCutLink` | Slightly weaker: `status` must name the cut link, but may also name others. |
| `TestDegradedNodeLosesAndRegainsLeaders`: pauses of 280 ms instead of 400 ms | **Not justified.** Of 20 seeds, 2 fail with the old pauses and 3 with the new: leaderships move 24 to 30 times, above the test's bound. No write failed. |
| Other tests in `cold`, `consensus`, `degradation`, `node`, `peer`, `tiering` and `transport` | Refactored or stricter |

## Review of the changes up to `88a08a4`

The third model read the changes to protocols and storage, and found no lost write or wrong answer.

| Change | Why it is safe |
|---|---|
| Batched calls to the system range | They are only delayed before submission, so each ReadIndex round still begins after its calls. |
| A child's snapshot commits its split | Each attempt takes a new range ID, so only one entry can name the child. |
| An aborted merge ends if its right range was replaced | The shortcut unfreezes nothing, and needs another range ID and a later epoch. |
| Inherited entries exceed a lowered limit | They are synced like any other, and stay within the file system's capacity. |
| A late answer completes an abandoned write | All attempts share an ID, and only a success or failed condition is used. |
| Sealed memtables are flushed before open ones | Each replica's tables keep their order, and a failed flush discards its jobs. |
| Compaction of a span of tombstones | Its inputs are all runs of that span. |
| Heartbeats advance the logical clock | Apply refuses every stamp below the replicated horizon, so a jump causes at most an unknown outcome. |
| A takeover skips reads of a damaged owner record | The read before its conditional PUT is never skipped. |

A lease is checked when a request arrives, not when it is answered, so paused nodes can acknowledge earlier writes after their removal. recovery.md said that they answer no client, and was corrected.

| Changed test | Verdict |
|---|---|
| A plain `go test` skips long tests and runs a quarter of the seeds | **Weaker** by itself. `make test` and CI run them all. |
| `FuzzDecodeRecord` compares encodings instead of records | Slightly weaker: it would miss a field that the encoder omits. |
| `TestSilentRangeKeepsItsObjectsAndOthersAreCollected` without the balancer | The same counts, but no longer with a leader transfer during an upload |
| An unknown write may follow an expiry until it is read | As strict: such a write may take effect late, and a test covers the read that is too early. |
| The simulator confirms voters without data, and allows a rename that a power loss undid | As strict: it still confirms only where no witness can, and the WAL must still exist. |
| `TestUnansweredAttemptTimesOutAmongAnsweredOnes` keeps its leader | As strict: a new leader would now end the wait before the timeout. All four cases fail with a timeout that is 250 ms longer. |
| Two tests of `status` read a problem's `Cause` | As strict: the same text in its new field |
| `growLogTail` spaces its writes | As strict: the next leader may discard entries that no majority has. |
| `TestFullDiskKeepsMoreOfTheRangesThatItLeads`, the degradation tests, the simulator's final collection | Stricter: a narrower ratio, the former pauses and bounds, and no backoff |

## Each promise and its tests

The fault test below is `TestPromisesHoldUnderFaults`. It and the [simulator](../internal/devtools/sim/README.md) check all five promises; the other tests are directed at one.

### P1: an acknowledged write is durable

A write is acknowledged only once a majority of its range's replicas has synced it. It outlives the crash of any minority, and a restart or
power loss of the whole cluster.

| | |
|---|---|
| Limits | With `replicas=1` the majority is one disk. A disk restored from a copy can go [undetected](../internal/replication/peer/README.md#undetected-rollbacks) in a few combinations of failures; start a node with an empty directory instead. |
| Check | Keys that are written only once are all read back, so no later write can hide a loss. |
| Tests | [Power loss on separate machines](../test/README.md#separate-machines), `TestClusterServesAfterFullCrash`, `TestDataSurvivesWipingEveryNodeInTurn`, `TestDamagedDiskServesNoStaleValue` |

### P2: each key is linearizable

Every get, put, delete and conditional write of a key takes effect at one instant between its call and its return, also while the key's range splits, merges or moves.

| | |
|---|---|
| Limits | There is no order or atomicity across keys, except that a range deletion is atomic within a range. A scan is ordered and reads each key linearizably, but is not a snapshot. |
| Check | [Porcupine](https://github.com/anishathalye/porcupine) checks each key's history as a register. A scan counts as a read of every key that it returned or skipped, and a batch or `DeleteRange` as one operation on each of its keys. |
| Tests | `TestHistoryIsLinearizableDuringRangeChangesAndLeaderKills`, `TestScansAgreeAcrossRangesAndTiers` |

### P3: boundary changes give no wrong answer

During a split, merge or move, a request may be refused with a retryable error. It is never served by a range that does not own its key, and never answered with stale data.

| | |
|---|---|
| Limits | Clients retry the refusal themselves, so a caller sees `ErrUnavailable` only if its deadline passes first. A merge needs every replica of both ranges, so none completes while one is down. |
| Check | The P2 check, on keys that are the split points, through clients whose route caches are stale. |
| Tests | `TestBoundaryChangesWithTieringAndCollection`, `TestThreeChildrenShareAnObjectAndMergeBack` |

### P4: tiered data reads like hot data

A read of a tiered key returns exactly what a hot read would. No upload, compaction, merge or collection brings back a deleted or overwritten value.

| | |
|---|---|
| Limits | While the bucket is down, a read or conditional write that needs an uncached block fails; it never reports a missing key. Removed values stay in the bucket for a [bounded time](../docs/tiering.md#when-removed-values-leave-the-bucket). |
| Check | Keys are read, overwritten and deleted after their eviction. At the end all data is evicted, compacted and collected with no grace, and then read and verified again. |
| Tests | `TestStorageMatchesMap`, `TestTombstonesStayUntilNoOlderRunHoldsTheirKey`, `TestCollectionDuringSplitsMergesAndCompactionsLosesNothing`, `TestDamageWithoutAHotCopyIsAnErrorAndNeverNotFound` |

### P5: a bucket outage refuses writes and drops none

While object storage is down, writes continue until the nodes near `disk_limit`. They then fail with `ErrDiskLimit` within 5 s, and resume by themselves after the outage.
If uploads are only slower than the clients, writes wait instead. A bucket that answers but takes no uploads gives `ErrDiskLimit` after about 20 s.

| | |
|---|---|
| Limits | The limit covers every file of a node, so refusals start [before values fill it](../docs/architecture.md#memory-and-disk-budgets). Deletes are refused too. A cluster that restarts without some of its nodes after a clean shutdown [needs the bucket](../docs/failure-detection.md#restored-disks) to serve again. |
| Check | Puts continue during an outage until they are refused, and a node is killed at the limit. Acknowledged puts must then be present, and refused ones absent. |
| Tests | `TestWritesStopAtDiskLimitAndResume`, `TestWritesWaitAtDiskLimitOnlyWhileUploadsProgress`, `TestBurstLargerThanDiskStaysWithinLimit`, `TestFailoverAtLimitLeavesNoOutcomeUnknown`, `TestRangeRecoversWhenBacklogExceedsFollowerDisk` |

### Errors mean what they say

[api.md](../docs/api.md#outcomes) maps these to gRPC, RESP and exit codes.

| Error of a write | Promise |
|---|---|
| `ErrInvalidArgument`, `ErrUnavailable`, `ErrDiskLimit` | It had no effect and never will. |
| `ErrConditionFailed` | It had no effect, and the condition was false at some instant during the call. |
| `ErrOutcomeUnknown` | It takes effect at most once, possibly after the call has returned. |

The history check applies these rules to every write through the Go client and gRPC; it does not use RESP or TLS. `TestErrorsWithoutQuorumMatchWhatHappened` and
`TestStatusMatchesEffectUnderRandomFaults` are directed at them. A call that the application repeats is a new write.

### Other promises

| Promise | Check | Tests |
|---|---|---|
| A `Writer` applies one key's writes in [call order](../docs/api.md#asynchronous-writes) | After a burst of overlapping writes, a key must hold the last acknowledged one, or one with an unknown outcome. | The fault test |
| A [backup](../docs/backup.md#what-a-backup-contains) holds, for each key, a value from the time of the command | Each restored key counts as a read that spans the backup. | `TestBackupsAreConsistentUnderFaults` (needs `-full`), `TestBackupUnderLoadRestoresIntoNewCluster` |
| A [rolling restart](../docs/deployment.md#rolling-restart) gives no caller an error | The Go client's history is checked. gRPC and RESP clients create keys conditionally, so a repeated write fails. | `TestRollingRestartGivesNoErrorOnAnyProtocol` |
| A RESP pipeline keeps each key's order | Each pipeline has one legal list of replies, while leaders are stopped. | `TestForwardedPipelinesSurviveEveryKindOfStop` |
| A range that needs a full voter recovers through overflow objects | Writes must succeed once the bucket is back, even throttled, with a minority down. | The simulator's profile `full-voter`, `TestSnapshotOfManyTablesIsStoredInThrottledBucket`, `TestFollowerWithOverflowTablesIsCompleteReplica`, `TestLostOverflowObjectIsReplacedBySnapshot` |
| A key [expires](../docs/retention.md#when-a-key-goes) no sooner than its rule says, and no older value reappears | A register whose value may disappear 8 s after its write. At the end every key must go. | `TestRetentionHoldsUnderFaults` (needs `-full`) |
| A node that a recovery [removed](../docs/recovery.md#the-fence) accepts no request while it reaches the bucket | The removed majority resumes while the survivor is paused. | `TestPausedMajorityServesNothingAfterRecovery`, `TestFencedClusterServesNothing` |
| Either the system range or the bucket grants [leases](../docs/copies.md#leases) | Writes must succeed during bucket outages. | The fault test, `TestEitherSystemRangeOrBucketGrantsLeases` |
| A [recovery](../docs/recovery.md) loses nothing that its point holds | Each key's version lies between the point's and the last one sent. | `TestLostMajorityIsRecoveredUnderLoad`, `TestLossOfAllDisksIsRecoveredFromTheBucket`, `TestWrongRangeDeletionIsRecoveredUnderLoad` |
| A [copy](../docs/copies.md) never displaces a running original | The copies must exit, and the original keep its data. | `TestCopiesOfClusterStopAndLeaveOriginalIntact` |
| A [restored disk](../docs/failure-detection.md#restored-disks) neither votes nor serves | Its node must retire, and the history stay linearizable. | The fault test, `TestEvidenceForDisksWhileMinorityIsDown` |

## Power loss, TLS and RESP on local processes

`TestPromisesHoldUnderPowerLoss` puts each node on ext4 over a loop device, whose FUSE image keeps a write only once it is flushed. Two planted bugs show that it notices a missing sync:

| Binary | Load | Result |
|---|---|---|
| No `fsync` of a growing WAL segment | 1,000 puts/s | At the first power loss the nodes reported lost durable state, and the cluster did not return. |
| No `O_DSYNC` on direct writes | 1,000 puts/s | Not caught in 16 power losses. Only a recycled segment gets direct writes. |
| The same | 10,000 puts/s | At the 13th power loss a node found a torn group before a later one. |
| Unchanged | 10,000 puts/s for 150 s | Passed. |

A first version let flushes succeed after the cut and relied on SIGSTOP, which does not take effect at once. They now fail.

`TestPromisesHoldUnderFaultsWithTLSAndRESP` runs the fault test as `root` under TLS, with a go-redis client of each node.

## Long runs of release 0.3

These runs of commit `7897728` all passed.

| Run | Hardware | Faults | Checked operations |
|---|---|---|---|
| Fault test, 25 minutes each with 3 and 5 replicas | 8 cores | 607 | 8.5 million |
| `tierkv-check`, 11 minutes, with 3 and 5 replicas | Six servers of 2 cores | 12 power losses, 11 of them of all servers. | 1.7 million |
