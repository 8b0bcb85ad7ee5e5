# A slow witness made a recovery point omit a range deletion

**Found by** a model-run check of [the wait for all votes](move-drops-held-upload.md), on real processes.

**Symptom.** One node without a replica needed 5 s for each bucket request, or had stopped. `gc run` succeeded after a range deletion, and `recover range` from a replica that had missed the deletion brought the keys back.

**Cause.** The leader gave [the upload before its answer](pruned-range-deletion-is-lost.md) 7.5 s, and an upload can await a vote for 30 s. After a leader change, the new leader waited again, the call's 15 s ran out, and the point kept the range's previous manifest.

**Fix.** The leader waits 3.75 s, and marks its answer if the upload has not committed. After the walk, the collector uploads the marked spans, on whichever nodes lead them, for up to 2 minutes, and asks their ranges again. If a range then does not answer, its first answer is used.
A longer timeout for the call was rejected: every range without a quorum would delay the cycle by as much, and a leader change would still restart the wait.

**Cost.** While uploads are slow or fail, a cycle with recent range deletions takes up to 2 minutes longer, plus a second call for each such range. During an upgrade, an older collector ignores the mark, so those uploads get only 3.75 s.

An upload that fails, or takes over 2 minutes, was [fixed later](failed-upload-omits-range-deletion.md).

**Test.** `TestPointAwaitsSlowUploadOfRangeDeletion`, with and without a leader change. Its first version delayed every HEAD by 12 s, at which no witness confirms an upload at all.
`TestPointUsesFirstResponseOfRangeThatStopsDuringUpload` fails without the use of the first answer.
