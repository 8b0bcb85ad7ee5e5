# A merge with a rebuilt range lowered a feed's sequences

**Found by** reading where generations come from, for [feed epochs](accepted-loss-hides-feed-gap.md).

**How it showed.** `recover range` starts a range at a generation that is a multiple of 2^32, and a sequence holds only the low 32 bits. A merge opened the generation above both sides, so the keys of a neighbor at generation 12 continued at sequences of generation 2.
A consumer of a feed that was created after the recovery got a gap or, if it returned ten generations later, silently missed 12 of 21 changes.

**Fix.** A merge of ranges with a feed also takes the low half of the generation above both low halves. Without a feed no position exists, so release 0.3 applies the same merge as before.
Starting a rebuilt range at a smaller multiple was rejected: ranges that were rebuilt by 0.3 exist, and a recovery relies on that bound.

**Test.** `TestMergeWithARebuiltRangeKeepsSequencesIncreasing` in internal/operations/recovery.
