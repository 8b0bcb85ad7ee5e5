# Slow readers held the write budget

Found by a model-run check of the [budget](pipelined-writes-exceed-memory.md), which caused it. No release has it.

**Symptom.** At 256 MiB, ten connections pipelined `SET`s with 1% of `GET`s of 1 MB, and read at 10 Mbit/s. Another client's 4,000 `SET`s took 5.7 s instead of 0.2 s, and a graceful stop cut them. Conditional writes of cold keys in a bucket outage had the same effect.

**Cause.** A part keeps its steps, and so its reservation, until its last reply is written.

**Fix.** Parts with only unconditional `SET`s wait neither for large replies nor for the bucket, and get a further quarter of the budget that the others cannot take. The 4,000 `SET`s take 0.2 s and are not cut.

**A first attempt** took that quarter from the existing budget. In the outage, a pipeline with ten cold keys then had no last reply after 40 s, against 10 to 20 s before. The smaller share was a wrong guess at the cause: the full share gave 30 s and over 40 s. Without the script's concurrent plain `SET`s, which no longer compete for that share, the old and the new code both gave 20 s, 30 s and over 40 s.

**Rejected.** Releasing the reservation when the writes finish: their steps stay in memory, so slow connections would be unbounded again, and writes behind a full window of reads have not even started.

**Cost.** Up to 1/64 of the memory limit.

**Left open then.** Pipelines with other commands are still shortened ([fix](slow-readers-shorten-mixed-pipelines.md)). A fix must free finished steps before their delivery, and was not tried. Clients that send only `SET`s and fill their sockets with unread replies can hold the quarter too.

**Test.** `TestUnansweredMixedBatchesDoNotShortenBatchesOfWrites`.
