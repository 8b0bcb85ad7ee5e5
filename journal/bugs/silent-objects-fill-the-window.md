# Unreadable objects failed the other cold keys of a batch

**Found by** a model-run check of the [lanes](unreadable-keys-fill-the-window.md).

**How it showed.** The bucket refused one object. A pipeline read 1,000 of its keys and then 1,000 of another object, and all 2,000 failed. Now the second 1,000 succeed.

**Cause.** The first keys filled the window of bucket reads until their timeout.

**Fix.** The refusal of a first attempt names the object that the key needs, in the response's existing `ResumeKey`, which release 0.4 ignores. A read that has lasted twice as long as the slowest recent success, and 250 ms, is overdue and leaves the window, unless its object has served another read meanwhile. Without that exception, a steadily throttled bucket got a longer queue.
Its object gets no further read, and other objects without a success get one. So a silent object takes one of a node's 256 overdue reads, however many keys it has. A slow or throttled bucket raises the threshold, so the window still holds there.

**Rejected, not run.** Overdue reads without the object's name: 256 keys of one object would use them up. Cancelling them: the leader keeps each fetch for 30 s, and has a limit for all clients.

**Still open.** On a bucket that is also slow or throttled, or was so in the last 20 s, no read becomes overdue in time (`TestKnownIssueUnreadableObjectsFailOtherColdKeysOfABatch`). A node that is waiting for over about 250 silent objects at once treats that as an outage, and so do its batches with their equal shares. Behind a leader of 0.4, each key counts as an object.

**Cost.** In an outage a node has up to 256 more reads in flight. One object starts with at most 32 concurrent reads.

**Tests.** `TestUnreadableObjectsDoNotFailOtherColdKeysOfABatch`, `TestUnreadableObjectsOfAPipelineShareOneTimeout`, `TestOverdueReadsOfAllBatchesAreBounded`, `TestSlowOrThrottledBucketServesAllKeysOfNamedObjects`, `TestRefusalOfAColdKeyIdentifiesItsObject`.
