# A witness acknowledged entries that it did not have

**Found by** a model-run check of the witnesses' conflict detection, on real processes.

**How it showed.** A node served an idle range from an old copy, and the third node restarted before the witness returned. With 100 lost writes the range stopped, unreported. With four, a put was acknowledged that only the leader stored.

**Cause.** The witness compared only entries that both had committed. The new leader's log ended with an election entry whose commit it had not stored, and it could commit nothing without the witness.
The witness answered with its own commit index, which the leader dropped while it was beyond its log, and later counted.

**Fix.** A leader has everything that was committed up to its term. So the witness compares all its committed entries with an append, unless it has learned a commit without a term, from a pre-vote or a split.
The leader's snapshot then precedes the conflict, so the witness accepts one from the leader's commit index on, after its export.

**Rejected.** Only withholding the acknowledgement: the range would stay without a majority.

**Cost.** The exception is not stored. After a restart, a deposed leader that overwrote an entry which a later leader committed could cause a wrong `writes_lost`. No data is lost then, since a majority without the witness has that entry.

**Test.** `TestWitnessDetectsConflictAboveCommitIndexOfLeader` in internal/server/node.
