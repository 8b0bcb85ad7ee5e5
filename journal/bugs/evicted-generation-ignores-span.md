# After a merge or an expiry, a missing object was not rebuilt from its hot copies

**Found by** a model-run check of the storage engine.

**How it showed.** A range with hot, uploaded keys merged with one that had evicted a higher generation. When the first range's object was deleted, `gc run` reported it as lost, and `range tier --evict` then dropped the last copies. The expiry of an unrelated key blocked the rebuild too.

**Cause.** One number per replica stood for the evicted generations of all keys, although the generations of two ranges are unrelated. The hidden generation of expiries was a maximum over all spans as well.

**Fix.** The hot record keeps evicted generations in a `deletion.Map`. The repair, the eviction guard, `recover range` and the digests of `verify` compare generations within the span in question.
`Map.Raise` keeps the maximum per key; `AddNumbered` would not do, since evictions after a merge come in any order.

**The same mistake elsewhere.** An upload or a compaction after a merge wrote one table with the lower side's `OldestGeneration`, so it seemed evicted from the start. Each side now gets its own table, and each table the oldest generation of the inputs in its span.
A compaction takes the old boundary from the leader's hot tables, so the cut ends with their eviction; cutting by generations alone would keep merged ranges fragmented for ever.

The rewrite of a single run still joins both sides, and so does a leader that has evicted. Their output records the oldest generation by span in `RaisedGenerations`, capped at one above the deeper runs' newest, so a range without merges records nothing.

**Limit.** An output with any evicted input counts as evicted. So does one whose other side evicted only writes that have left the manifest through deletions, or that needs over 256 spans.

**Cost.** A new field in the hot record and the snapshot offer; the old number still applies to all keys. One more table per run and merge, while hot copies from before the merge exist.

**Tests.** `TestMissingObjectIsRebuiltDespiteEvictionsOfOtherKeys` and `TestTableThatJoinsMergedRangesIsRebuilt` in internal/tiering/gc, `TestDigestsCoverKeysThatMergedWithEvictedOnes` in internal/operations/verify, and `TestRaiseKeepsMaximumOfEachKey` in internal/storage/deletion.
