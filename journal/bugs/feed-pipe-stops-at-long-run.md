# `feed read | batch write --atomic` stopped at 65 successive changes of one key group

**Found by** a model-run check of the [pipe](feed-pipe-passes-refused-lines.md).

**How it showed.** After 40 atomic writes of two keys of one group, each run of the pipe failed at the same lines.

**Cause.** `batch write` joins successive lines of a group, and an atomic write has at most 64. The feed does not mark where the source's writes end.

**Fix.** Two shortenings divide no write of the source, and apply only to feed lines that exceed a limit. The changes of a write have consecutive sequences, so the joined write can end at a gap. Without a gap it keeps only each key's last change.

**Still open.** Over 64 distinct keys or 4 MiB without a gap, as when one meter is backfilled in an otherwise idle range (`TestKnownIssueGaplessFeedExceedsAtomicWrite`). Any of the possible cuts may be inside a write, and the target would show its first half.
Memtables mark the end of a log entry only once for each chunk, and segments not at all, so an exact fix needs the [new formats](feed-divides-atomic-writes.md) that were rejected. Repeated keys prove nothing, since one write may repeat a key.

**Cost.** The target skips the superseded values, which its own feeds then lack. A filter that removes some lines of a write makes a gap inside it.

**Test.** `TestLongRunOfOneGroupInAFeedIsAppliedInWholeWrites`.
