# A move dropped the last copy of an upload with an open vote

Known issue `MoveDropsHeldUpload`, left by [an earlier fix](forced-eviction-ignores-late-veto.md), whose own tests found it.

**Symptom.** Most nodes used a copy of the bucket, and the original took 3 s for each request. An upload committed after 5 s, the followers evicted it by force, and the uploader's replica was moved. The keys were missing from the original.
A model-run check of the earlier fix lost them without a move: the restarted uploader caught up by a snapshot, which replaced its hot copies.

**Cause.** The upload committed with an open vote, and only the uploader knew that. Uploads by `recover range` and restores did so too, and have no hot copy at all.

**Fix.** Every object awaits the witnesses as those of compactions did: until each live one has answered, or has been silent for 30 s. The directory `unconfirmed/`, which no release had, and the notion of an overdue witness are removed.

**First attempt.** The longer wait alone broke a promise, which the tests' limit of 12 s had protected by accident. A node that is at its disk limit for 20 s without an upload refuses writes. With disks of 256 MiB, 24 MiB/s of writes and one node cut from the bucket, writes got `-DISKLIMIT` for about 12 s although the bucket worked.
So a job that awaits votes now reports progress every 5 s, but only once another node has found its object. A node that alone reaches the bucket still refuses writes after 20 s.

**Still open.** A witness that needs 30 s for its two requests counts as having no bucket, which is `WitnessesUseCopyOfBucket`.

**Cost.**

- After a witness loses the bucket, or stops and shares no range with the uploader, commits pause for 30 s instead of 5 s, once for each such witness. While one is slow, each commit waits for its answer.
- In the run above, writes waited for about 25 s, and two ended with `-UNAVAILABLE` at their deadline. The earlier fix, which held the evictions instead, gave about 22 s and two such writes (one run each, on a busy machine).
- A witness that stays slow limits the writes to about one backlog for every two of its answers. At 12 s for each request, 256 MiB and 10 MB/s, writes stalled for about 15 s and then for over 20 s; the earlier fix stalled them for 9 s. This is the known issue `SlowWitnessStallsFullDisks`. Not awaiting that witness is what lost the data.
- A recovery point whose cycle falls into the pause can lack 25 s more of writes. The upload of recent range deletions before it, which gets 7.5 s, then times out, which is a trigger of `FailedUploadOmitsRangeDeletion`.

**Why that stall has no safe fix.** Until the slow witness answers, the other nodes see the same in two runs: all share one bucket, or they use a copy and the witness alone has the original. Writes on full disks continue only if uploaded tables are evicted, and in the second run that loses them. Committing early and holding the evictions was the earlier fix, and stalled as long. A vote that finds the object already takes one request, and an earlier vote proves nothing about a later object, since an endpoint can change at any time. Only more free space, or a shorter veto, shortens the stall.

**A second model's check** agrees. A shorter veto is no fix: it moves witnesses that answer within 30 s into `WitnessesUseCopyOfBucket`, which loses data. Refusing the waiting writes would fail those that now succeed late. Overflow objects free no space safely either, since they go to the bucket that is in doubt.

**Tests.** `TestMoveAfterSlowVetoLosesNothing`, `TestWritesAtDiskLimitWaitOnlyForUploadWithVote`. `TestKnownIssueSlowWitnessStallsFullDisks` is expected to fail. The limit for the first upload after a witness fails is 32 s instead of 12 s.
