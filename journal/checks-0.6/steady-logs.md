# Check of steady logs and of gets on the worker

A model-run check by a model that had not written the code. It found no lost, revived or repeated write and no stale read.
It found one loss of speed, which is fixed: [no steady logs after a clean stop](../bugs/no-steady-logs-after-clean-stop.md).
It also showed that one newest-wins write keeps its leader off the steady path, usually until the term ends.

## Random loads on real processes

Each node had its own network namespace, and ext4 on a disk with a volatile write cache. Plain puts of a `Writer` and gets
were mixed with conditional and atomic writes, range deletions, scans, feeds, snapshots and imports. The checker tested
each key's history by itself and against the feed.

There were 15 runs of 50 to 100 s, with three to six nodes and three or five replicas, as the code changed. Seven used the
product, with 300 idle ranges to pass its threshold. Eight used builds with lower thresholds. Two ran under the race
detector, of which only one was set to stop at a race. Two mixed the build with 0.5. All passed.

| Counted | Total |
|---|---|
| Successful operations; refused; unknown | 8,370,000; 456,000; 208,000 |
| Entries in steady logs, over all replicas | 3,457,000 of 7,362,000 |
| Gets answered on the worker from hot tables | 68,000 |
| Kills; graceful stops; pauses; power losses of one to all nodes | 86; 52; 81; 48 |
| Network faults, one-way links among them; isolated or paused leaders | 209; 32 |
| Disk stalls; full disks; write errors; wiped or rolled-back disks | 42; 21; 2; 12 |
| Bucket faults; outages meant to reach the disk limit; overloads | 18; 3; 15 |
| Splits; merges; moves; snapshots; imports | 391; 219; 90; 130; 105 |

The same load without the additional puts also passed once, with five nodes and all kinds of faults.

## What those loads can detect

A build that answered puts after the leader's own sync failed its one run. **A build that served gets without a quorum
passed two runs.** In a mixed load, some other request closes a deposed leader's log before a stale get reaches it.

A directed load therefore had only one writer for each of 30 ranges. It paused and isolated a node, waited for newer writes,
and queued one get for each range in that node's socket. The faulty build gave 15 stale answers in 12 rounds. The product
gave none in 12 rounds with three replicas, and in 12 with five and delayed heartbeats.

## Existing tests with steady logs from the first write

The tests of `multiraft`, `ownership`, `node`, `tiering`, `changefeed` and `namedsnapshot` ran with both thresholds removed.
Only `TestTokenOfLostHistoryStopsClusterWithoutWitness` still fails in that build. In its schedule a witness's record
reaches the bucket, so the node is rightly retired with another error than the expected one.
`TestRemovedCopyOfKnownDamageOutlastsFullDiskInOutage` failed once, and passed after the fix of a leak of hot tables.

## Removed conditions

Eighteen conditions that keep a request off the steady path were removed one at a time, against the tests of `steady` and
`replica` and the steady tests of `multiraft`. New tests cover seven, and nothing else failed for those: deadlines and
future stamps, revoked rights, write holds, freezes, the voter count, and the terms of heartbeats and of appends.

Those tests miss the other eleven; the simulator was not tried on them.

- By reading, five are repeated by another check: the unknown floor, the closing at a peer's change, abstention, the span of a
  get, and the minimum index of reads.
- Three got directed tests later, which fail without their condition. Reading these conditions again found no fault.
  - The filter for old copies: `CanOpenSteadyLog` refuses on a leader and on a follower while the filter applies. The test
    sets `hasMetQuorum` itself, and does not cover a new voter after a move.
  - The closing at new disk evidence: an operator's confirmation closes an open log, and logs open again. The test does not
    change the three fields of `diskEvidence` separately.
  - Disk headroom: a table test of `IsNodeHealthy`. It fills no disk, and does not cover the callers of that function.
- This check added no test for three: the feed's epoch, disk admission, and write memory.

## Not tried

TLS and revocations on real processes, nodes with different worker counts, clock jumps, a moved node's old directory under
steady load on real processes, rates above about 20,000 puts/s, and runs longer than two minutes.
