# A recovery point had no record of a range deletion that no table needed

**Found by** the tests of an [earlier fix](stale-survivor-revives-deleted-span.md). It also showed on real processes.

**Symptom.** A node stopped with hot writes. A range deletion removed them, and `gc run` stored a point. `recover range` from that node brought the keys back.

**Cause.** A manifest records no deletion that overlaps only hot data, and drops one that no table needs. The deletion's generation was not uploaded, so the survivor's writes counted as ones that the point lacks.

**First attempt, rejected.** A flag in `DeleteRange` recorded every deletion, two numbers in the state kept it until its generation was uploaded, and a large map made the upload due.
That is exact, but deletions of only hot data then count towards the budget until an upload. In a bucket outage, `TestLongDeletionBoundsOverAMemtableNeedNoBucket` got 68 of its 1,000 deletions, and `TestDeletionMapsOfManyRangesShareTheBudget` failed too.
It also needed cluster version 4. Releasing the deletions with a seal does not help, since a pending pair makes the manifest keep all later ones.

**Fix.** Before it answers a cycle, a range with unfinished purges uploads its open generation. The point then supersedes every write before the deletion.
A cycle runs only while the bucket answers, so an outage is not affected, and no format changes. Purges last for several cycles, so a later one repeats a failed upload, and covers a deletion that raced with this one.

**Cost.** One upload per cycle for such a range, and up to 7.5 s for each 64 of them if uploads are slow.
A survivor that missed this upload is older than the point, so `recover range` stops at a damaged table of the point instead of rebuilding it from that survivor.

**[Fixed later](failed-upload-omits-range-deletion.md).** If the upload fails or takes longer, the point is stored without it. Not answering would keep the previous point, which lacks the deletion as well as newer uploads, and a range with slow uploads might then never answer.

**Tests.** `TestPrunedRangeDeletionHidesWritesOfStaleSurvivor` and `TestRecoveryStopsAtDeletionThatWasNotUploaded` in internal/operations/recovery.
The tests of the point's deletion numbers now make the cycle's upload fail, since they would otherwise pass without the code that they cover.
