# Positive evidence for a disk (I13), and the last copy (I15)

**Problem.** [The first design](restored-disk-detection.md) confirmed a disk when the bucket had no record against it. Kill B, copy A, overwrite
100 keys, kill A and C, start A's copy and B: all 100 read stale. An empty bucket confirmed any disk. Removing that rule alone would make
every restart with one voter of three down wait, so other evidence was needed.

## Evidence that only the process restarted

| Option | Result |
|---|---|
| Kernel boot ID, stored in the data directory | Rejected on paper: a copy contains it |
| Boot ID with inode numbers and birth times | Rejected on paper: `cp` over the files keeps them, and so does a block-level snapshot |
| Also change times and the mount ID | Rejected on paper: the node's own last write sets the change time, and each container start has a new mount |
| The WAL position itself, in `/dev/shm`, written between each sync and its publication | Built. 1.03 to 1.06 µs and no allocation per sync (`BenchmarkRecordSync`, three runs) |

The last option asks whether anything is missing, not how the files got there. It is also exact, where peers' records lag by 200 ms.
It needed two additions. The record says whether its boot was confirmed, or a restored disk would be confirmed by restarting twice.
It names the next boot before the history does, or a crash between the two writes would lose the evidence.

A record that is ahead of the disk does not retire the node at once, since an operator may have restored a whole cluster.

**Wrong guess:** that the WAL position describes the whole directory. With only `checkpoints/` overwritten by an old copy, as after an
interrupted restore, a node was confirmed and answered "not found" for an acknowledged key. Peers compare the same position, so they would
have confirmed it too. The WAL now records the checkpoint store's sequence whenever it drops a segment or a change exists only in checkpoints.

## Evidence of a clean shutdown

The most common copy is taken while the node is stopped, so it matches the final position, and that position must confirm only one boot.

| Option | Result |
|---|---|
| Give the final position to the peers | Rejected on paper: C confirms one boot while B is down, and B later confirms the copy |
| A stop object in the bucket, cancelled by the next boot object | Rejected: a copy of the cluster would have to write a boot object, which retires the original |
| A stop object, cancelled by a resume object that is no evidence against anyone | Built |

After an attempt to write the stop object, the machine's record no longer suffices alone; otherwise each could confirm a different copy.
So a node that finds the bucket down at its shutdown makes no attempt.

## What it costs

Time from starting the processes to the first read, on `tierkv dev` with three nodes on a busy 32-core machine; three alternating runs.
A reboot is the removal of the record in `/dev/shm`.

| Event | `bc0087f` | Now |
|---|---|---|
| All lose power, all return | 0.37 to 0.44 s | 0.43 to 0.47 s |
| One node is down, two crash | 1.15 to 1.34 s | 1.13 to 1.18 s |
| The same with the bucket down | waits | 1.20 to 1.31 s |
| One node is down, two reboot after SIGTERM | 1.08 to 1.23 s | 1.13 to 1.33 s |
| One node is down, two lose power | 1.11 to 1.27 s | **waits** for that node or `node confirm-disk` |

Sixty seeds of the simulator's `power-loss` profile, which has little else than shared power losses, acknowledged 59,406 writes without any
operator, against 63,640 when silence confirms: 6.7% fewer.

The last row includes a voter whose disk was lost and is not repaired yet, and every single-node cluster. Confirming a sole voter unaided was
rejected: the copy of a first node from before the others joined looks the same. Two of 1,200 seeds met this, by a power loss right after `init`.
Five replicas need three of the four other voters, so they survive one absent node and a power loss unaided.

Without the bucket's confirmation, one absent peer kept a node unconfirmed although each of its ranges was confirmed, and a node without replicas
had no witness at all. Such a node now asks the cluster for its current ranges, and applies the voters' rule to each.

**Not solved.** A copy that lacks only the last 300 ms passes if its machine and its witnesses all lost power. Closing that takes a second
sync in every write, or elections that wait for all voters' logs.

## The last copy

A node set its files aside on any proof of damage, and deleted them once any cluster was healthy, even one that `init` had just created.

Exiting when the majority is missing was rejected: after a power loss, the damaged node often starts before the others, and would then need a
supervisor or an operator. It stays up, serves nothing, and polls. The cluster ID has its own file, since unreadable checkpoints are one cause of
a retirement. The proof was stored twice, in the boot history and in `RETIRED`; the first made the kept files unusable for ever, and was removed.

| Planted bug | Seeds until the simulator found it |
|---|---|
| Confirm a disk on silence | 5 |
| Trust any disk on a machine that did not reboot | 113 |
| Retire without a majority | 6 |
| Delete retired files before the repair | 6 |
