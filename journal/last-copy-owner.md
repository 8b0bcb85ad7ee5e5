# One owner for last copies

## Problem

Removed, detached and unverified copies and the exports of lost writes were about 2,000 lines of methods of `multiraft.Manager`, and could all reach the workers' locks. Whether an uploaded table may go was decided in the eviction guard, in one expression of seven flags, and again around removed copies. The two disagreed, which [lost keys](bugs/disk-pressure-drops-known-last-copies.md).

## Structure

The package `lastcopy` sees replicas as statuses and captures. The guard became an inspector that only reports findings, and `JudgeRelease` decides.

One stored record for all kinds was proposed and not built. The kinds hold different things (a log and a state, or only tables), the records of 0.5 must stay readable anyway, and the loss came from the decision, not from the records. The comparison of logs and the choice of enclosing replicas stayed in `multiraft`, since each step changes a replica under its locks.

## A damaged table under disk pressure

| Option | Outcome |
|---|---|
| Block the eviction | Saves the keys, but one small table holds all later ones of its range, so writes stop for good. It failed the test that writes continue beside a lost table. |
| Evict into a removed copy at the first pressure | Makes keys unreadable while other ranges could still free space. |
| Block first, and evict into a copy once pressure is urgent | Chosen. With a limit of 12 MiB, 18 MiB of further writes all succeed, and each node exports only the damaged table's keys. |
| Upload the hot copies as a new run above the damaged table | Would keep the keys readable and free the disk. It needs a new manifest edit, which retention, snapshots and rebuilds must all understand. Not built. |
| Move the copy to overflow objects | Puts the last copy into the bucket that has just lost one. |

A wrong guess: a copy of only the damaged table's generations can rebuild it. A demotion can move a later write below that table, which the rebuilt table would then hide. So a copy either has all later tables, or only serves an export.

A second one: any failed rebuild means that the copy may be cut down. An outage fails rebuilds too, so only a failure with a working bucket counts.

## Damage in an outage

Disk pressure must evict unchecked tables in an outage, or the backlog limit would fall to about a tenth of the disk. So a node has to know the damage beforehand. The cycle's findings had only a count and the first name. Treating every object as lost while the count is above one would refuse writes early in every outage, for as long as some old object is missing. The findings now list 256 objects, and only a longer list has that cost. Corrupt tables and those of snapshots are in no findings, so the leader reports each failed rebuild to the members, which store it.

## A failure that the move exposed

The move changed the order of two tasks, and an eviction test then hung for five minutes; 1 of 44 seeds did so before it. A paused node of an in-memory cluster keeps sending stream heartbeats, so the client never saw the stall. Silencing every pause broke at least six tests that rely on that, so that test now uses `FreezeNode`.
