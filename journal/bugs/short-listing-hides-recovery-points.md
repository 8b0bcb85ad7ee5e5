# A listing that ended early hid the newest recovery points

**Found by** a model-run check of object storage.

**How it showed.** On a versioned bucket, SeaweedFS 4.18 ends a listing once delete markers fill part of a page. After 1,006 cycles, `recover cluster` took the 1,000th point and exited with 0. `gc run` reported unlisted objects as lost.

**Cause.** A listing was taken as complete. Summaries sort oldest first, so the delete markers of all dropped points precede the kept ones.

**Fix.** No delete marker precedes the names that lead to the newest point. `recovery-points/index/` names each cluster and is never deleted from, and the publication records in `<cluster ID>/published/` sort newest first.
A HEAD confirms each summary, and each referenced object, that a listing lacks.

**Rejected.** One object that names the newest point and is overwritten: a truncated or late PUT would damage it or turn it back. Here the name carries the information, and no object changes.

**Cost.** One HEAD, one PUT and one listing more per cycle, and two new kinds of object. A cluster that has stored no point since its upgrade is still found only by the listing of summaries.
Garbage that such a server does not list is not collected, but a versioned bucket frees nothing by a deletion anyway.

**Test.** `TestShortListingHidesNoPointAndLosesNoObject` in internal/tiering/gc.
