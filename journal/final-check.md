# The final check of release 0.4

A model that had written none of the product listed the promises, ran all features together on real processes under faults, and checked the record of every call.
It wrote the fix of the one bug that it found, so its check of that fix is not independent. Its programs are not in the repository; [the fault test](promise-check.md) is.

## The combined check

Four nodes with three replicas, or six with five, shared six busy cores with `s3sim`, the clients and other runs. Each node had a TCP proxy, and ext4 on a FUSE device that drops or tears unflushed sectors.

| Load, all at once | Checked |
|---|---|
| Gets, puts, conditions, batches, scans and range deletions by Go, `Writer`, gRPC and RESP, on a moving hot set | Each key is linearizable; a refused write has no effect, and an unknown one at most one. |
| Atomic, newest-wins reports of 200 skewed meters, a fifth of them late or repeated | No state goes back or precedes its history, and `IsSkipped` is right. |
| Named snapshots, and a chain of sequential writes over 16 keys in several ranges | A snapshot holds a prefix of the chain, counts as a read of every key, and reads the same at the end. |
| Exports, direct or through the nodes, killed and resumed | Each equals its snapshot. |
| A feed of all keys, reopened at earlier cursors | Every acknowledged put arrives, with one sequence and in real-time order; no refused one does, and no gap. A snapshot plus the feed equals the final scan. |
| Imports into several ranges beside puts and deletions, killed and resumed | The prefix equals a model. |
| Splits, merges, moves, uploads, evictions, compactions, collections, `verify` and backups | Three backups of each run are restored and checked like snapshots. |

The faults came one at a time, most of them with a slow or failing bucket: kills and pauses of a minority or all, five kinds of partition and delay, wiped and corrupt disks, drains, bucket outages, power losses of one, two or all nodes,
and rollbacks of a disk while its witnesses were away and another voter lagged. An upgrade began on release 0.3, returned two nodes to it, and had a fault after each restart.
Each run ended with `recover cluster`, whose keys and snapshots had to equal the original's.

| Replicas | Variant | Faults | Calls in the history | Reports | Feed changes | Imports | Result |
|---|---|---|---|---|---|---|---|
| 3 | | 10 | 254,999 | 28,964 | 168,881 | 12 | No wrong answer; the check stopped at its last collection |
| 3 | Upgrade | 23 | 426,428 | 32,777 | 164,128 | 10 | No wrong answer |
| 5 | Uploads every 2 s, no block cache | 21 | 467,595 | 58,445 | 333,501 | 18 | Passed |
| 3 | 256 MiB of memory, automatic splits and merges | 30 | 851,483 | 102,544 | 594,850 | 30 | Passed |
| 5 | Upgrade | 34 | 991,269 | 72,113 | 435,450 | 24 | Passed |
| 3 | Upgrade, uploads every 5 s | 28 | 851,441 | 66,101 | 423,535 | 18 | Passed |

The last run followed the release's speed changes. It preceded a fix of the choice of a backfill's source.
The first two runs took the documented exit code 1 of `gc run --grace 0s`, for snapshots and pinned objects, for a failure.

**The check can fail.** One binary had four of the simulator's planted bugs: a version cache that survives a change of leader, tombstones dropped during an import, a merge that drops uploaded changes, and a snapshot that holds one node at a time.
The first run missed the last of them. With a faster chain and more snapshots, which the runs from the fifth on had, it found all four.

## Directed checks

| Subject | Method | Result |
|---|---|---|
| Import and recovery points | Writes and deletions, an import of the same keys, `gc run`, `recover cluster` | **[Wrong values](bugs/point-exposes-hidden-import-rows.md)**; fixed. The combined check missed it, since it uploads everything before it recovers. |
| A partly loaded import | `restore`, `recover cluster`, `recover span`, and `recover range` from a current or an old survivor; a restore that races with an import | Passed. The refusal of the repeated import claimed that it had finished; the message now names restores and recoveries. |
| An import of 70 MB | Kills and pauses of the command, the leader or all nodes, in four runs | Passed |
| Rollbacks of a minority's disks | 66 rounds with random stops, reboots, splits, merges, moves and bucket outages, each followed by reads | No wrong answer. Many ended in the documented wait for `node confirm-disk`, since a second voter had lost power. |
| Runbooks | Two random chains of 15 minutes, with 15 `recover range`, 63 `recover span`, two `recover cluster` and two returns to snapshots | Passed |
| Feeds after `node confirm-disk --accept-data-loss` | 16 rollbacks in a bucket outage, most with a crash after the command | Each cursor with a lost write got a gap, also where the feed was not yet `interrupted`. Older cursors got one or an exact copy. |
| Newest-wins puts | 5,550 writes between deletions, expiries, imports and span recoveries | Passed |
| Retention under an import; snapshots after `recover range`; a feed at the disk limit | One run each | Passed |
| Columnar tables | 210,000 rows of irregular numbers as text, JSON, CBOR, protobuf and binary, by gets, scans, and an export and import in each format | Identical bytes |
| Releases 0.1, 0.2 and 0.3 | `TestStoredClustersOpen`; and 17,000 keys written by each release's binary, compared whole from its disks, its backup and, from 0.2 on, its recovery point | Passed |

A rollback that the bucket or a node of the system range had recorded never reached the feed: those nodes exited or retired, as documented.

Not run together with the new features: TLS, clock jumps, several machines, and any bucket but `s3sim`.

## Promises that have become weaker

All are documented, and none risks data. The first three are costs of fixes.

| Earlier | Now |
|---|---|
| A silent leader is replaced after 500 ms | After 3 s in an overload |
| Without the system range, writes continue while the bucket answers | It must also accept PUTs |
| A node accepts 10,000 Redis connections | Fewer below a memory limit of 689 MiB |
| A merge aborts after 2 s without all reports | After 2 s plus 16 syncs of the slowest replica |
| `batch write` skips any invalid line | It stops if the first is no JSON object |
| Four of five returning voters always serve | Since 0.3, only if at most one lost power |

A backup that gets no snapshot says so and exits with 0. That is no weaker: it still holds a value of each key from the time of the command, which is all that earlier releases promised.

## Changed fault tests

The simulator's `requireFullVoter` had begun to wait for the survey of a rebooted node, which a known issue excuses only with five replicas. With three, it waited in 81 of 256 such faults, and so no longer tested them.
Without the wait, 444 seeds of the profile passed, with 269 such cases. It now waits only with five replicas.

The check of key groups now lets a key be absent after `recover range --uncertain-keys drop`, if a write has deleted that key since the point. That is still stricter than [the manual](../docs/recovery.md#uncertain-keys), and lets no value return.
