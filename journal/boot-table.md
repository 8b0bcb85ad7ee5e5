# A boot table in place of disk confirmation (rejected)

**Problem.** Release 0.3 listed 24 ways to lose data or answer wrongly. About half came from records that vouch for a restarted disk and can themselves go stale:
peers' positions, the machine's record, stop objects and claims. One model-written analysis proposed a single quorum rule instead, and a second one reviewed it. Neither built it in the product.

## The design

- Each start draws a boot ID. A range's replicated state holds a **boot table**: each member's admitted boot, or *absent*.
- Votes, commits and reads count only admitted boots, under the applied table and every later one in the log. A new table is thus a membership change, and Raft's proof holds with boots as members.
- The leader admits a boot that has caught up, and marks a silent member absent.
- Without an admitted majority, a candidate needs every voter that is not absent to vote and to store its first entry.

It would have deleted 2,584 lines and added an estimated 1,000 to 1,300.

## What the model showed

A randomized model had one group of 3 or 5 voters, with restarts, rollbacks, empty disks, running copies, partitions and message faults. It refuted two drafts, one only after 200,000 runs.
The third passed 2,000,000 runs with 17 million rollbacks. Planted simplifications failed between 4,064 of 5,000 runs (count any boot) and 3 of 250,000 (skip an absent majority); one was never caught.

That rule stops two restarts that must serve: a majority that returns after all processes were killed, and a full restart in a bucket outage.
So it was amended: a crashed process keeps its boot ID if the machine's record matches, and a cluster at its recorded locations starts without the bucket.

An extended model, with unsynced writes, reads and splits, found two safety gaps in that version:

| Gap | Failures in 20,000 runs |
|---|---|
| A vote for one boot reaches another boot of that node | 48 |
| A copy holds an unsynced WAL tail, whose sequences the kept boot reuses | 16 |

With both repaired, 800,000 runs passed. The model omitted leases, merges and full disks.

Availability was worse than plain Raft's. These runs, of 3,000, made no progress while only a minority was down:

| Faults | Members are marked absent | 3 voters | 5 voters |
|---|---|---|---|
| Partitions | After 2 to 30 s | 755 | 861 |
| Also kills | After 2 to 30 s | 847 | 939 |
| Also kills | Only for a repair | 0 | 0 |
| Also clean stops with reboots | Only for a repair | 2,153 | 2,664 |
| The same, passing the boot ID through the bucket | Only for a repair | 0 | 0 |

The last row brings back the stop object. One wait had no remedy: after a power loss of all nodes, a single full, damaged or lagging voter blocks the first entry.

On the real code, removing claims and markers lost writes in three scenarios that release 0.3 survives. About 610 of the deleted lines would have had to stay.

## Options

| Option | Result |
|---|---|
| The boot table | With an upgrade check, closes 12 losses, but stops the two required restarts |
| The amended table | Closes 4 losses and saves 700 to 1,000 lines. An approximation took 7.2 s for a full restart instead of 1.2 s |
| Confirm disks only by peers, and keep floors | Three changed lines ended seven losses, and failed 101 of 487 tests. With one node down, any restart of a second needs an operator |
| An incarnation number by compare-and-swap | Misses a rollback within one boot, and needs the bucket at each start |
| An explicit command to move a cluster | Stops pods with new addresses, and misses identical copies |
| **A small fix for each loss** | Chosen |

## Decision

The amended table moves risk from rare rollbacks to every power loss, and each of its four losses has a small fix:
[two stop objects](bugs/two-stop-objects-confirm-copies.md), [an undetected move](bugs/unmarked-move-confirms-old-directory.md),
[an upgrade's assumed witnesses](bugs/upgrade-assumes-witness-of-move.md) and [a demoted voter](bugs/demoted-voter-has-highest-id.md).

The wrong guess was that the records outside the log were the cause. They are the price of the restarts that must serve, and the amendments brought each one back.

The table still has one advantage: a single invariant that a model can check, where floors have no model and many fixed bugs. Reconsider it, with both repairs, if floors lose data again.
