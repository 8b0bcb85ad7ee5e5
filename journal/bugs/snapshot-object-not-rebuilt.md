# A snapshot's lost object was neither rebuilt nor reported

**Found by** a model-run test, on real processes.

**How it showed.** A cycle rebuilt a lost object for its range. The named snapshot that shared it stayed unreadable, while `gc run` exited with 0 and health was `ok`.

**Cause.** Cycles compared only the ranges' references with the listing, and a snapshot's manifests are immutable.

**Fix.** A cycle also compares each snapshot's objects, and reports those that stay lost. Before a range repairs its own reference, and in each cycle, a replica writes a replacement from the generations before the snapshot. A numbered `repairs-N` object names it, which readers apply and the collector keeps.
A range deletion after the snapshot removes hot copies, so the rebuild needs proof that there was none: the range still has that table without a later deletion, or has never forgotten a deletion in that span.

**Rejected.**
- Rebuilding the object under its name. Its bytes depend on the writer's state, on dropped tombstones, and on tables of other ranges.
- Rewriting the snapshot's index. A truncated put would destroy the whole snapshot.
- Finding the records by a listing. A short one would let the collector delete a replacement.

**Tests.** `TestSnapshotIsRebuiltFromHotCopies` and `TestLostObjectOfSnapshotIsReported`.

**Cost.** One more HEAD for each manifest that is read. A cycle reads each snapshot's object set twice, and holds 8 bytes for each listed object. Tables of release 0.4 are only reported, since its collector would delete a replacement.
