# A copy repeated a vote after a missed change of voters

**Found by** a model-run check of the [abstention](stale-record-confirms-copy-after-voter-change.md), on real processes.

**How it showed.** D stopped cleanly, was copied, ran in a bucket outage and crashed. F replaced B and crashed. D returned and elected A.
After A crashed, D's copy elected F, which acknowledged a write. A returned, kept its own entries, and served the old value whenever it led.

**Cause.** The abstention tested only the configurations in the local log. D learned of F from the first append, after its vote.

**Fix.** Pre-vote and vote requests carry the candidate's applied and later configurations. A replica ignores the request if one that is newer than its own has a quorum without a witness.
That covers a replica without data. Older configurations do not count, since a stale candidate needs the answer to learn of a commit.

**Rejected on paper.** Refusing every candidate with a longer log would stop two of three after any missed write.

**Cost.** The list follows the message, where earlier releases ignore it. Their candidates send none, so they still get the vote.

**Test.** `TestReplicaThatMissedVoterChangeElectsNoLeader` in internal/server/node.
