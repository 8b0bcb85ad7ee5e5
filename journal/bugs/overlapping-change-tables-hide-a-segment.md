# Overlapping change tables hid a segment from consumers

**Found by** simulator seed 7052, one of 200.

**How it showed.** A consumer that read from the bucket silently missed changes of two keys.
An incremental Raft snapshot may repeat changes, so a replica had a table with ordinals 1 to 71 above shorter ones with the same changes. A merge then joined the table of ordinal 64 with its part in the neighboring range.
The upload read the long table first, into a segment that ended at 71. The joined table added one change of the neighbor, in a segment that ended at 64 and had the span of both.
Consumers read segments in the order of their ends, so that one raised their position to 64 for keys whose changes it did not hold.

**Fix.** An upload divides a table's span where it has already read further for some keys, and leaves out the keys for which the table has nothing new. Each key's segments then end in increasing order.
Reads of the hot tier were right, since they visit tables in the order of their starts.

**Test.** `TestSegmentsOfOverlappingChangeTablesHideNoChange` in internal/tiering/changelog.
