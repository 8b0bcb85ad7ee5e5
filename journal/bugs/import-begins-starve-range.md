# Repeated starts of imports starved the jobs of a range

**Found by** a model-run reading of the import's fence, and reproduced in simulated time.

**How it showed.** While one user began and aborted an import of their own prefix in a loop, no upload, compaction or other import of the range committed. The disks would have filled.

**Cause.** Each `BeginImport` voids the jobs in progress, since they may drop a tombstone that the import needs (I21). Nothing protected the retry.

**Fix.** After a job was voided that way, the range's leader refuses further `BeginImport` commands, with a retryable error, until the next job of that kind has ended. Collections and splits already wait like that. The fence is unchanged.

**Rejected.** Accepting a job that dropped no tombstone of the prefix. The edit records only one enclosing span, and an import can begin, commit and end during a job.

**Cost.** An import's start can wait for one upload and one compaction step. Under such a loop, every second job is still wasted.

**Test.** `TestRepeatedImportBeginsStarveNoJobOfTheRange`.
