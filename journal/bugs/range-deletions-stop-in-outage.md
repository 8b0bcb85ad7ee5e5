# Range deletions stop during a bucket outage (open)

**Found by** a model-run check of request histories.

**How it shows.** With `--memory-limit 128MiB` and the bucket down, about 43,700 deletions of short prefixes succeed. Further ones are refused until the bucket returns, while puts succeed.

**Cause.** A deletion that overlaps cold data stays in the manifest until a compaction in the bucket. The manifest is in memory, and each checkpoint and snapshot encodes it whole.

**Considered.**
- No limit: the memory then grows without bound, as it [did for long bounds](long-deletion-bounds.md).
- Joining spans, or dropping those without a key: only the bucket knows which keys lie in or between them.
- A smaller node in `deletion.Map`: that moves the limit, and does not remove it.

**What a fix needs.** Maps on disk, or range tombstones in hot tables. Either changes the replicated state, and every reader of it: gets, scans, compaction, snapshots, `verify`, backups and recovery.
That is possible, but was not built. A mistake in any reader would revive deleted keys, whereas the refusal is retryable and has no effect.

**Test.** `TestKnownIssueRangeDeletionsStopInABucketOutage` in internal/server/node.
