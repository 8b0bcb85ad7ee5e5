# Staying under the disk limit

## Problem

The first budget had one measure, allocated bytes plus memtables, sampled once per worker batch: evict at 70%, refuse at 82%, drop appends at 90%. Reading it
against a limit of 256 MiB showed these faults, so it was replaced before it was measured:

- One batch could hold 256 MiB of writes, and nothing counted a write between admission and apply.
- The WAL counted towards the refusal although a flush frees it, so `ErrDiskLimit` depended on the flusher's timing.
- A table counted twice while it was being flushed.
- Fixed segment sizes took up to 36 MiB, 14% of the limit.
- A node at its limit refused writes for every range that it led, even with a majority that had space.
- A full disk stopped the node at its next WAL write. A flush that found it full retried while holding the leases that eviction needs.
- A retired node's files did not count, so the directory could reach almost twice the limit.

## Options

| Option | Result |
|---|---|
| A file system wrapper that fails writes at the limit | Not built. It enforces the limit, but the write that fails is as likely to be a vote or the checkpoint that frees space. Admission is needed anyway. |
| Lower thresholds on the one measure | Not built. The overshoot grows with the write rate, and half the limit must hold data. |
| Separate measures for policy and for safety | Chosen. Retained bytes decide `ErrDiskLimit` and move only with writes and uploads. Peak bytes are claimed write by write and give retryable refusals. |
| For a full disk: preallocate WAL segments | Not built. It covers neither checkpoints nor the new segment of a restart. |
| For a full disk: a ballast file that the logs shrink on `ENOSPC` | Chosen. It releases one write's worth at a time, so the process that filled the disk gets nothing. |

## What the tests found in the new design

**Deadlock between leaders.** A simulated burst of twice the limit never finished. Each node admitted its own proposals up to 88% of peak, checkpoints copied those
uncommitted entries, and then no node had room for the others' appends. Calls in progress are now capped at 1/64 of the limit. A node that drops appends for 3 s also
reports itself full, so that leaders discard their tails.

**Equal disks did not fill equally.** With three 300 MiB disks one node peaked at 88.8% and the others at 81%, and after a different node was killed the load stopped.
Only the leader of the tiered range had a full block cache, which is 10% of the limit, so the other two formed a majority past its limit and left it behind.
Counting the caches as always full costs data, but the three nodes now stop together.

| Caches counted | Values at refusal, 256 MiB, 32 KiB values |
|---|---|
| as allocated | 71% |
| as full | 57% |

Shrinking the block cache instead would keep the 71%, but would empty it during the outage, when it is the only source of tiered data.

**Committed writes ended as unknown.** A leader change at the limit leaves a write in doubt, and the next leader refused the retry for lack of space.
Answering from the deduplication records first was not enough: under the race detector a false suspicion discarded an uncommitted write, which has no record.
The router now marks such retries, and they may use half the space between the refusal and the full mark.

**A wrong expectation.** The test for one small disk first demanded service while a large node was down and the small one was full. No majority can store a new leader's
first entry then. The test now demands service while the small node is down, and only recovery after the large one's restart. A leader whose earlier entries are all known to be
committed could serve reads without that entry; this is not built.

An independent review by a model agreed that the first expectation was wrong: with one large node down, only one disk can hold the data, and P1 needs two.
It found that the replacement, which the tests of equal disks share, had stopped demanding service during the first node's crash there too.
With equal disks the test now demands service during the crash of each node, and with a small one after the restart of each large node.

## Figures

Three processes on one shared machine, ext4, incompressible values, 64 writers, bucket down and then throttled to 200 requests/s. Shares are of the limit.

| Limits | Values at refusal | Highest sample | Writes resumed after |
|---|---|---|---|
| 3 × 256 MiB | 56% to 59% | 88% | 0.5 to 4.8 s |
| 2 × 1 GiB and 256 MiB | 56% to 58% of 1 GiB | 88% on the small node | 1.3 to 8.6 s |
| 1 GiB and 2 × 256 MiB | 56% to 63% | 89% | 0.7 to 4.4 s |
| Default limit on a 300 MiB tmpfs | 57% | 81% | 1.3 to 1.5 s |
| 256 MiB with a retired node's files | | 97%; 88% to 91% with 1/16 of the limit held back | |

## Deadlocks that the fault harness found

About one disk fill in 40 left a range without a working leader permanently. No answer was wrong.

- **First diagnosis: a move.** New voters could enter a joint configuration while they lacked writes that they had no space for. That is a real hole, and entering now
  holds writes until a majority of the new voters has the whole log. But the next two failures showed no joint configuration, so it was not their cause.
- **An inherited log.** The rule that makes a blocked leader step down counted a full follower as able to store the log if it had any entry past the commit index.
  Inherited entries commit only with the term's first entry, so part of the log is no use. Found by reading; the directed test fails without the fix.
- **A full follower, and then a lost disk.** The follower needs room for its old copy and the snapshot side by side, and the upload that would shrink the snapshot
  needs its vote. It takes one range with a backlog of about 40% of the limit. Dropping the old copy first would break I6. Sending only the missing writes would solve it.
  [Overflow objects](overflow-objects.md) solved it instead.

## Splits at the limit

Simulator seed 5565 at `9a08209a` exceeded a limit of 3 MiB by 12 KB in a bucket outage. The tables stayed at 2.3 MB while automatic splits made about 40 ranges of them,
and the checkpoints grew from 86 KB to 647 KB. Each new range gets its own list of table references (4 to 7 KB) and its retry records (1.7 KB), and no space is reserved for them.

| Part of the checkpoints | Size |
|---|---|
| Live records | 264 KB |
| Replaced records and open segments; compaction starts at twice the live data | 297 KB |
| Allocated but not counted by the log, which sums file sizes and not blocks; the seed's segments are 8 KiB | 86 KB |

| Option | Peak disk use of that node |
|---|---|
| No automatic split while the leader's node is at its limit and frees no space | 99.9%: the series starts before the outage is detected |
| No automatic split while the leader's node is at its limit (chosen) | 87% |

That left manual splits, and a follower that is at its limit while the leader is not: about 1,150 manual splits in an outage took a node from 75% of 8 MiB to above it.
Every split is now refused while the leader's node is full, at 84%. Refusing at the limit, 76%, would also block the few splits that an operator may need in an outage.
Refusing for any full member was built and dropped, since a full minority must not block a split. A [later fix](bugs/splits-exceed-limit-of-small-follower.md) protects such a follower.
The log's rounding error remains, below one block for each segment.
