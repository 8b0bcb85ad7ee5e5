# A snapshot was rebuilt from the writes of another history

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A cluster returned to snapshots of all disks, and adopted a named snapshot of the abandoned history. The bucket then lost one of its objects. `gc run` rebuilt it, and the snapshot silently had a later value and a key less.

**Cause.** The rebuild took the hot generations below the snapshot's for the snapshot's writes. After any rollback a range reuses those numbers. A table that both histories share is affected too, since its replacement includes the newer generations.

**Fix.** A range records the IDs of its last 32 barriers in its replicated state, and a replica rebuilds only for a snapshot among them. A log with the barrier has the same entries before it, whatever kind of rollback there was. Both halves of a split inherit the list, and a merge keeps what both sides have.
A range's own table has no such hole: the replica that rebuilds it has its commit in its log.

**Rejected.**

- Comparing the replacement with the table. Its entry count and bounds do not show other values of the same keys, and a hash would not fit a table that a split has clipped.
- Refusing only adopted snapshots. That misses a rollback of one user range.
- Comparing terms, which a split resets.

**Test.** `TestSnapshotOfAbandonedHistoryIsNotRebuiltFromOtherWrites`.

**Cost.** Up to 290 bytes in each range's state, under cluster version 5. A lost object is only reported for a snapshot that 32 later attempts have followed, or whose range has merged with one outside its prefix (`TestKnownIssueSnapshotWithoutRecordedBarrierIsNotRebuilt`). A span for each barrier, and dropping those of deleted snapshots first, would lift that; neither was built.
