# Range-deleted bytes stayed in the bucket beyond the stated bound

**Found by** a model-run check of the storage engine.

**How it showed.** With a bound of 37 s, a range-deleted value was still in an object after 90 s, in three ways.

**Causes and fixes.**
- Only automatic cycles select objects for a rewrite, and each `gc run` postponed the next one. Requested cycles now leave the schedule alone.
- Each split halves `Reference.Bytes`, so after enough of them a table's first part had 0 bytes, and its loss did not show in the sum. A table now records a checksum of its first key, which some reference must start with.
- The keys of a dead table were bounded by its neighbours in the object, but a compaction writes age groups newest first. Such tables are now marked, and bound nothing.

**Rejected.** Reading the directory of every partly referenced object: a cycle reads at most 4,096 and rewrites the rest unread, so one deletion would rewrite much of a large cluster.
A minimum of one byte per part would change how logged splits are applied.

**Cost.** Six bytes per cold reference. Tables from before the upgrade have neither field; `range compact` rewrites them.

**Test.** `TestErasedBytesLeaveBucketWhateverTheObjectsHistory` in internal/tiering/gc.
