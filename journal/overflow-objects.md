# Overflow objects

**Problem.** After a bucket outage a follower can be too full to store the leader's entries, or a snapshot beside its old copy. An upload would free it, but if a second replica is down,
the upload cannot commit without that follower. The range then stopped until the other replica returned. This was bug 3 of the [promise check](promise-check.md): it struck in 2 of 12 process runs
of only fills and wipes, and in 2 of 204,800 simulator seeds.

## Options

| Option | Verdict |
|---|---|
| Drop the old copy before the snapshot | The follower may be one of the majority that holds a write (I6). |
| Send only the missing writes | Does not help a follower whose disk is smaller than the backlog. |
| Commit the upload without the follower | Not Raft. |
| Keep room for a second copy of the largest range | Halves the outage that a disk survives, and fails after the limit is lowered. |
| **The follower stores hot tables in the bucket** | Chosen. The upload needs the bucket anyway, the replica stays complete, and the protocol is unchanged. It costs a second kind of object for the collector. |

Only the last was built. The others were rejected by reasoning.

## The first version was not enough

It passed its directed tests and four process runs of 12 minutes. The simulator's `full-voter` profile, which builds the situation in nearly every seed, then failed 11 of 518 seeds.

| # | Failures | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | 11 of 518; five were replayed | A new leader has match index 0 for the member that is down, so it kept its log, sent entries instead of a snapshot, and the follower refused them. The directed tests had a log budget of one byte, which hid this. | While a full member is behind, the log is not kept for members that are down. | `TestLogKeptForDownMemberDoesNotPreventSnapshot` |
| 2 | 2 of at least 450 | The blocked leader steps down every 2 s, and after each election it resent entries that the follower had. Refusing those restarted the follower's own delay of 2 s, so it never moved a table. | An entry that is in the log needs no space. | `TestFullFollowerAdmitsEntriesThatItAlreadyHas` |
| 3 | 1 of the same | Ten halves of splits shared their tables, and each snapshot copied 1.7 MB at a `snapshot_rate` of 256 KiB/s. It was slow, not stuck. | A snapshot into the bucket is not paced. | The seed |
| 4 | 1 of about 2,800 | Everything was uploaded, but the tables stayed just below the eviction threshold, and the WAL left no room for a write. The directed test shows it without any outage: a value of an eighth of the limit. | A refused write evicts as much as it needs. | `TestUploadedTablesAreEvictedForLargeWrite` |
| 5 | 1 of about 4,200 without the profile | The fix of 4 counted unapplied writes once, and admission six times. Inherited entries stay unapplied until the refused one commits. | Eviction uses the measure that admission does. | The seed |
| 6 | A regression seed, and 2 of 152 later | The fix of 2 missed entries that the follower had applied and compacted. A learner also kept the log, as the dead member had in 1. | Applied entries need no space. If a majority needs the full member, the log is kept for nobody. | `TestFullFollowerAdmitsEntriesThatItHasCompacted`; the seeds |
| 7 | 1 of about 360 | The sender's own tables were overflow objects, and each chunk of 2 KiB cost a GET, so a snapshot took 28 s. I first blamed the receiver's serial PUTs; making those parallel saved little. | Such a chunk has at least 256 KiB, and reads its tables in parallel. | The seed |
| 8 | 1 of 23,869 without the profile | Beside a retired node's files, a node got an eighth of a 768 KiB limit, which its logs alone exceeded. Those files stay until every range is repaired. | It gets at least the first MiB. | The seed |
| 9 | 1 of the same | A split had left the follower references to tables without a key in its half. They counted as backlog, but the leader had none and never sealed, and the follower had no space to compact them. | A node without headroom drops such references. | `TestEmptyReferencesDoNotKeepDiskFull` |

For 3, I first exempted every snapshot that the leader marks as required. That mark is also set just after an election, before the healthy follower has answered, so a returning node could have lost its pacing.

Bugs 2 and 5 both needed a blocked leader to step down and win again, which turns its log into inherited entries that commit only all together.
It steps down so that a shorter log can win, which is impossible when every majority includes its own vote. It now stays in that case (`TestBlockedLeaderStaysWhenNoSuccessorCanBeElected`).

All nine were stalls; none gave a wrong answer. A seed that passes after a fix is weak evidence, since the fix can change its schedule. The [long run](simulator-bugs.md#long-runs) is the evidence for those without a directed test.

Not solved, and found by reasoning only: entries that a new leader inherits commit all together, and count six times on the follower. A follower with under about a tenth of the leader's limit may have no space for them even when empty.

A snapshot still copies whole overflow tables, also where a split has left only part of one visible.

## Process runs

Each had a VM of four cores, and the main job at 5,000 puts/s. "Overflow events" counts the log lines of snapshots and tables stored in the bucket, sampled every 20 s.

| Code | Replicas | Length | Fills | Wipes | Isolations | Overflow events | Operations | Slowest `ErrDiskLimit` | Result |
|---|---|---|---|---|---|---|---|---|---|
| `7233659` | 3 | 12 min | 32 | 32 | | 52 | 742,402 | 1.9 s | Passed |
| `7233659` | 3 | 12 min | 43 | 42 | | 17 | 1,089,093 | 3.0 s | Passed |
| `7233659` | 3 | 12 min | 28 | 28 | | 32 | 644,421 | 2.7 s | Passed |
| `7233659` | 5 | 12 min | 25 | 25 | | 22 | 572,010 | 3.8 s | Passed |
| With fixes 1 to 3 | 5 | 9 min | 11 | 12 | 12 | 14 | 394,250 | 1.5 s | Passed |
| `b3a129d`, on the development machine at 1,000 puts/s | 3 | 4 min | 22 | 22 | | – | 937,236 | 1.3 s | Passed |

## Seeds of the profile

| Code | Seeds | Snapshots into the bucket (seeds) | Tables moved (seeds) | Failures |
|---|---|---|---|---|
| `7233659` | 518 | 3,779 (448) | 915 (102) | 11 |
| With fixes 1 to 3, two machines | 2,227 | 18,141 (2,010) | 3,034 (376) | 0 |
| The same, a third machine | about 620 | – | – | Bug 4, and a [search without end](simulator-bugs.md#mistakes-in-the-simulator) in the checker |
| `79fb0e9`, all fixes | 485 | 4,348 (447) | 774 (91) | 0 |

## A throttled bucket

**Problem.** Bug 7 of the [promise check](promise-check.md). To reproduce it, an uncommitted variant of the fault test filled the disks, killed a node, limited the bucket to 20 requests a second,
and timed the next successful writes. It had 8 shared cores, tmpfs and 5,000 puts/s.

The guess was one PUT and one HEAD per table. But a snapshot of 155 MB had only 84 references, which is 8 s at that rate, and it took 88 s. Other requests take most of the bucket's rate, so a put needed
6.2 attempts and 3.4 s on average, whatever its size: 368 bytes took 5.9 s. The writer waited for the slowest table of each 8 MiB. **The cost is the number of requests in series.**

Four paths had such a series. The times are simulated, from `internal/server/node/overflow_throttle_test.go`, where three of four attempts are refused.

| Path | Change | Before | With packing only | After | After, with random seeds |
|---|---|---|---|---|---|
| Storing a snapshot | Objects of 32 MiB, four at a time | Over 300 s | 17 s | 17 s | 5 to 29 s (12 seeds) |
| Moving local tables | A tenth of the disk limit in one object | 82 s | 17 s | 17 s | 20 to 56 s (8) |
| Uploading overflow tables | One GET per object instead of per 256 KiB, with a timeout of 2 min instead of 10 s | Failed | Failed | 46 s | 4 to 46 s (12) |
| Sending them in a required snapshot | One GET per object instead of per chunk and table; a chunk may take 1 min instead of 5 s | Over 300 s | Over 300 s | 38 s | 10 to 50 s (5) |

Packing alone was not enough, because a node with overflow tables can lead. A first move size of 3% of the disk limit needed up to six moves in series, and up to 92 s.

| Code in the variant of the fault test, one run each | Seconds until writes succeeded | Snapshots stored in the bucket |
|---|---|---|
| Before | 0.2, and three times over 120 | 91 to 191 MB in 38 to 94 s |
| Packing and the upload's reads, with moves of 3% | 0.7, 0.8, 2.8, 8.1, 9.4, 9.6, 14, 28, 29, 35 | 0.4 to 83 MB in 1.4 to 32 s |

The snapshots differ, so the last column is no exact comparison. The second run failed only because no backup finished, with the bucket nearly always down or throttled.

**Cost.** A snapshot holds up to five objects in memory instead of 8 MiB, and an upload or digest up to 256 MiB of overflow tables. An object stays until its last table is released.
The last page is now padded, since a reference does not give the size of its object.

**Not solved.** One object of 0.4 MB still took 24 s: nothing gives a request that a range waits for precedence over other nodes' requests. A node stored two snapshots at a time,
each in its own objects, so the stall grew with the number of ranges that need one. [It now stores six small ones](bugs/overflow-snapshots-queue.md).

## Two more stalls

Both are older than the packing.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After the first run above, `verify` did not finish, and a node without backlog stayed at its disk limit. It had read 26 GB in 105,000 GETs. | Each range deletion cuts every overflow reference, and a digest verified the whole table for each part. The 21 digests that waited held evicted tables on the disk. | A digest verifies each table once. | `TestVerifyReadsFragmentedOverflowTableOnce` |
| During an outage, a node refused writes as overloaded for two minutes (bug 9). | A follower's refusal of a snapshot expired while its PUT waited, and the leader counted on any follower that was not full. It kept writes that could not commit, and they took the node's call budget. | The follower renews its refusal. The leader does not count on a member that needs a snapshot and has no headroom. The first change alone did not pass the test. | `TestWritesGetDiskLimitWhileSnapshotWaitsForBucket` |

The second cause was inferred from logs and goroutine dumps; the directed test then gave the same error. At `3e4d62a`, 300 simulator seeds and 150 of `full-voter` passed.

## A stopped sender, and a lowered limit

**Seed 1032928441280 at `1889e89`.** A voter with 218 KB of 768 KiB in use reported its disk limit for a minute. The sums were right. A snapshot into the bucket renewed the shortage
while it waited a minute for a chunk from a stopped node. A receiver now gives up once the sender is suspected or the snapshot is unneeded (`TestSnapshotFromStoppedSenderDoesNotKeepReceiverAtDiskLimit`).

**Inherited entries above a lowered limit** can be as large as that limit, and may have been acknowledged.

| Option | Verdict |
|---|---|
| Count fewer copies of them | Only moves the threshold. |
| Store log entries in the bucket | Keeps I12 exact, but a start would wait for the bucket (I5). Not built. |
| Exceed the new limit until they are uploaded, as stored data does | Chosen, for a follower that has nothing left to free and whose file system has the space (`TestLoweredLimitTakesEffectAfterInheritedEntries`). |

A file system with less free space than three times those entries still stops the range. With both changes, 6,115 fresh seeds and 1,517 of `full-voter` passed.

## The mechanism as built

Only an upload frees a full disk, and an upload needs a majority to commit. If that majority needs a voter whose disk is full, the voter keeps hot tables in the bucket instead.

| The voter lacks | It stores in the bucket |
|---|---|
| Committed entries | All tables of the leader's snapshot, if the snapshot does not fit and the leader marks it as required for a majority |
| Only uncommitted entries, for 2 s | Its own largest tables that are not uploaded, a tenth of the disk limit or one full object at a time, until the entries fit |

Each object belongs to one node, whose checkpoint refers to it as to a local file. The replica stays complete: it votes, leads, splits and merges, and reads those tables from the bucket.
It never compacts them, and evicts each as soon as its data is uploaded. A node receives at most two such snapshots at a time, or six small ones, regardless of `snapshot_rate`.

A throttled bucket delays each request by seconds, whatever its size. An object therefore takes tables until it has 32 MiB, and transfers move whole objects:

| Transfer | Requests | Memory |
|---|---|---|
| Storing a snapshot | A PUT and a HEAD for each object, four objects at a time | Five objects |
| Uploading overflow tables | One GET for each object; above 256 MiB, several for each table | 256 MiB |
| Sending them in a snapshot that a majority needs | One GET for each object | One object |

Entries that are not committed stay on the disk, and count three times. Leaders [bound them](../docs/architecture.md#memory-and-disk-budgets) by the smallest member's limit.

A collection cycle deletes the overflow objects of which their node has released every table, and all those of a removed node. It keeps those of a node that does not answer.
A missing or damaged one counts as a corrupt hot table, so a snapshot replaces the replica's data. `tierkv_overflow_bytes_total` counts the bytes stored this way.
