# Planted bugs

**Problem.** Seeds that pass show nothing unless the simulator can fail. `internal/devtools/sim/planted_test.go` holds 14 bugs as exact source replacements and builds each through
`go run -overlay`, so none can reach a binary. Build tags or a switch in the product would not go stale, but would put the bugs in its source. A stale replacement fails the test instead.

## Results

Each figure is the number of consecutive seeds up to the first failure. "Before" is one run of at most 200 seeds on a7eb995, which still had the Raft library.
"After" is three runs, from seeds 1, 100,001 and 200,001, on 201a551 with the last fault's timing corrected (see below). Each failing seed of "After" passed without its bug.

| Bug | Replacement | Before | After | Typical violation |
|---|---|---|---|---|
| Acknowledge before sync | The append response is sent at once. | 8 | 1, 3, 5 | A replica lacks an entry that it acknowledged |
| No WAL sync | `Sync` is skipped. ("Before" also skipped it for checkpoints.) | 1 | 1, 1, 1 | A node retires without a damaged disk |
| Read without ReadIndex | A round starts confirmed. | 32 | 3, 10, 3 | Not linearizable |
| No span check after a read's wait | Gets skip it. | 4 | 4, 4, 5 | Not linearizable |
| Widen a reference at merge | Two references to one table join across a gap. | 16 | 25, 5, 9 | Not linearizable |
| Drop a tombstone early | Every compaction drops them. | 3 | 4, 2, 1 | Not linearizable |
| Evict a pending table | A sealed generation counts as uploaded. | 1 | 3, 1, 1 | Not linearizable |
| Skip the GC epoch check | Any object is accepted. | 2 | 4, 2, 1 | A read or `verify` misses an object |
| Thaw on timeout | A slow `CommitMerge` leads to `Unfreeze`. | 7 | 5, 19, 7 | Panic at the merge |
| Commit a merge on a majority | Only a majority must be frozen. | 1 | 1, 1, 1 | Panic at the merge |
| No deduplication | A known write applies again. | 25 | 20, 23, 18 | Not linearizable |
| Forget a vote at split | The child starts with an empty hard state. | **survived** | 1, 1, 1 | A replica lacks its vote or term |
| Truncate past an unsettled split | The narrower snapshot is accepted although the log holds the split. | **survived** | 2, 6, 20 | A minority holds a key (I6) |
| Trust an old disk | Every boot history verifies. | 5, and another seed hung | 6, 2, 9 | A replica lacks a term or entry that it acknowledged |

One run of all 14 took 151 to 263 s with six workers on a busy machine, including the builds.

### Later runs

A fifteenth bug makes a full follower refuse the snapshot that a majority needs. These runs began at seed 1, with the bugs in the order of the table and the new one last.

| Commit | Seeds up to the first failure |
|---|---|
| 76b6728 | 2, 1, 3, 1, 5, 3, 1, 3, 9, 1, 16, 1, 36, 1, 65 |
| a0bb7d7 | 1, 1, 1, 1, 7, 3, 1, 3, 9, 1, 10, 1, 36, 1, 107 |
| 79fb0e9 | 1, 1, 1, 1, 7, 3, 1, 3, 9, 1, 10, 1, 23, 1, 107 |
| 98e55e4, 7c1749f | 1, 1, 2, 3, 14, 2, 1, 5, 6, 1, 19, 1, 16, 22, 11 |
| 102d15e | 1, 1, 2, 1, 21, 2, 1, 5, 9, 1, 3, 1, 29, 22, 4 |

At `3100157` there were 36 bugs, and all were found from seed 1. These needed more than 20 seeds:

| Bug | Seeds |
|---|---|
| Retention leaves hot copies visible | 98 |
| Trust any disk on a machine that did not reboot | 95 |
| Truncate past an unsettled split | 88 |
| Widen a reference at merge | 44 |
| Trust the page cache after a failed sync | 43 |
| `init` without an answer | 37 |
| Ready before the repair; start a copy beside its original | 34 |
| Delete without the ownership token | 27 |

## What the survivors needed

**A forgotten vote** gives a wrong answer only if a second candidate of the same term asks the same replica and both then lead. The simulator now decodes Raft frames and records
each replica's acknowledged term, vote and last index. It compares them with the replica at each start and poll, and as soon as the replica first sends, since a leader soon
refills what was lost. That finds the cause without the coincidence. A rolled-back replica is exempt until it sends.

**The unsettled split** needs four steps in order: a bare majority commits the split, the other follower gets a snapshot, the log passes the holder, and the holder is offered a snapshot,
all before the child has a leader. Isolating whole nodes had not produced that, because a healed link also lets the child settle. Losing the messages of one range does.
The first version of the fault needed 2, 117 and 238 seeds. A leader keeps its log for 2 s after a snapshot, and the fault reconnected the holder after 1.5 s, so it usually
caught up from the log. With 3 s it needs 2, 6 and 20.
In release 0.4 it survived 1,381 seeds, and 600 of its own profile, although a quarter of those reach the path: the check for a last copy refuses the same snapshot. With both removed it needs 149. The other 66 bugs were found as they were, the slowest after 486 seeds.

**The old disk** made some seeds exchange heartbeats without end, until the five-minute limit in real time. More than 20,000 frames between two polls is now a violation.

**A deletion without the ownership token** survived 2,000 seeds after `0fa04b4`, which renews the token at the start of a collection cycle too. A copy then never got as far as a deletion.
The second check matters only if ownership changes within a cycle, so a new fault stores another history's token while the cycle lists the bucket.

The two merge bugs are caught by an assertion in the product, not by a check of the simulator. Most other rows changed by no more than the spread between runs.

## Product bugs found on the way

- **Two requested compactions of one range never finished.** Each step of one invalidated the other's plan, which restarted and uploaded again. One `range compact` makes two requests when
  ranges merge during its walk. Seed 24 of the first run with the new faults stalled on it. A range now runs one requested compaction at a time.
- **A checkpoint key without a range ID** was a plain error, which would fail every restart instead of retiring the node. `FuzzLoadCheckpoint` found it. Checksums make it unlikely.

## The directed tests

Twenty one-line mutations were run against the tests of [races.md](races.md) in `replica`, `multiraft` and `gc`. Two survived at first, both of which turn one checkpoint commit into two:

- A snapshot that first destroys the absorbed replica was repaired by the next snapshot. The test now checks right after recovery that every key is in exactly one local replica.
- A split that commits the child first was missed because each power-loss run had its own seed. The disk operations shifted between runs, and the sweep skipped the one that mattered.

A test with a tiny log budget also passed through the log, not the snapshot that it was written for, because of the same 2 s hold. Those tests now count snapshots or check the replica's state.

## Two edits of one file

"Upload crosses a snapshot barrier" survived 2,000 seeds. The first guess was that no seed seals a generation between a barrier and its upload, and extra `range tier` calls were added. It still survived.
The test had applied each edit to the original file, so the second replaced the first, and the remaining edit was harmless. With both, 10 of 100 seeds fail, or 16 with the extra calls, which were dropped.

At commit `3100157`, the test found each of the 36 bugs of that time within 98 seeds.

## Hot lists

One run each from seed 1, without a profile. The first three were found by the check at each change of a hot list.

| Bug | Seeds up to the first failure |
|---|---|
| An increment omits backfilled tables | 345 |
| A backfill ignores the range deletions during its copy | 1 |
| The tables that a snapshot keeps miss range deletions | 11 |
| A rebuild takes writes that are not uploaded | 114 |

## Reused table files

Overwriting a deferred file that still has a live table failed at seed 30.

**Before 0.5,** the deletion without the ownership token went unfound again for over ten minutes of seeds. The fault's copy is pinned, and a pinned cluster now keeps everything old, so it had nothing to delete. The fault now unpins it first, and 18 of 60 seeds of the profile `copies` find the bug. The replacement for the snapshot barriers no longer compiled, and is updated.

**"Confirm a disk on silence" survived 2,000 seeds in 0.5.** It also survived 80 seeds each of the profiles `unwitnessed-rollback` and `old-disk`, and 80 with the lease's check of the position removed as well.
In the logs of six seeds, the restored node mostly had no lease, or retired before it served; floors probably cover the rest, which was not shown. At least ten tests of `internal/replication/peer` fail with it. The guess that the fault needs a bucket outage was not tried.
The fault now asks the node itself, before the witnesses return. Asking whether it may vote found nothing in 30 seeds, since that includes its floors. Asking whether its disk is confirmed fails 10 of 18 seeds of the profile.
