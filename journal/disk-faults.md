# Damaged, stalled and returning disks

## What held

The scenario is the one that breaks plain Raft: A and B acknowledge a write while C is down, B's disk loses it, A stops, and B and C start. It ran as real processes
under a checked load, with a copy from an earlier boot, a copy from the same boot, an empty disk, and a flipped bit in the WAL, a checkpoint and a hot table.
No variant served a stale value, and each recovered when A returned.

After a crash of all three nodes, two served again in 1.2 to 1.6 s, of which 1 s is the wait for objections. All three served in 0.6 to 0.7 s with the bucket down.
A wiped node received 12.6 MiB in 3.6 s at a `snapshot_rate` of 4 MiB/s, and none of the 24 MiB of cold data.

## What did not

**Ready came too early.** A test restarted one node, waited until the cluster was ready, and killed another, all with the bucket down. Every range then stayed without a leader.
The wrong guess was the disk limit, since the nodes were full. In fact the second kill came 160 ms after the first node's start, before its disk was confirmed, and the only
peer that could confirm it was now dead. A rolling restart driven by `/readyz` would do the same. Readiness now includes the confirmation.

Review found four more:

| Fault | Change |
|---|---|
| A stall was detected only by a WAL sync, so a node that served only reads kept its ranges with a dead disk. | While reads are in progress and the WAL is idle, the node appends an empty record each second. |
| A failed sync of a received snapshot was reported to the sender, and the node carried on. | It stops the node like any other failed sync. |
| An unreadable sector in a hot table gave a retryable error for ever. | It counts as corruption, and the replica is repaired from its leader. |
| Retired files were deleted once every replica's node had an address. A disk restored on another machine leaves the old ID its address, so they went at once. | They stay until every range has all its replicas on nodes that answer. |

## A full disk is not a failed disk

A write that fails with `ENOSPC` is repeated, since the log still has the data in memory and nothing was acknowledged. A sync is never repeated, whatever its error:
the kernel may have marked the pages clean. On a file system that reports a full disk only at the sync, such as NFS, the node therefore stops.
