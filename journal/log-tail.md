# Uncommitted entries on a small voter

## Problem

A majority was up, yet a range served nothing. The entries that a new leader inherits commit only together with its first one, so the follower must store all of them.
Each checkpoint repeated the unapplied entries, and so each entry reserved six copies, besides those already on the disk. A leader with a large disk could also have
more in flight than the follower's whole disk. Both cases of `TestSmallVoterStoresInheritedEntries` stalled for its five simulated minutes.

## Options

| Option | Verdict |
|---|---|
| The new leader drops its inherited entries | Unsafe: a voter that is down may have committed them. |
| Commit them one by one | Safe only if no term lies between theirs and the leader's, so one failed election brings the stall back. |
| Store them in the bucket, as hot tables are | A restart would need the bucket (I5). |
| Store them once in the checkpoint store | Its compaction keeps up to 2.25 copies, besides the WAL and the table. |
| Leave them in the WAL | Built. Three copies at most: the WAL, the table, and a record that moves them out of an old segment. |
| Bound them by the smallest member's limit, which heartbeats carry | Built. |

The first change alone passes the case of a limit that falls to a quarter, and still stalls when the leader is offered more than the follower's disk holds.
I had expected the smaller reserve to be the whole fix, but no constant factor can be.

The bound is on the node's sum, because many ranges with partly stored tails would fill the follower too. Above it a range may still have one entry in flight,
so ranges without a quorum cannot stop the others. Two marks for each replica locate the tail; one for each entry would cost memory on the write path.
The WAL may exceed its budget by twice the unapplied bytes, or a range that cannot commit would move its tail again and again.

**Not solved.** A limit that falls to under a quarter can leave too little space for entries that were admitted under the old one. So can a voter whose limit the leader has not heard yet.
