# Pipelines of small hot `GET`s took four times the memory limit

Found by a model-run check of the fixes of the RESP server, before any release had it.

**Symptom.** 200 connections repeated a pipeline of 4,000 `GET`s of 1,000 bytes. The node took 1,013 MiB of a limit of 256 MiB, and up to 23% of the reads failed.

**Cause.** A batch ended only at 4,096 steps, and values up to 1 KiB have no reservation. Under that load reads became slow and left the window, which made them slower.

**Fix.** A batch ends with a window of reads, at most 512, and reads stay in the window. Repeated gets of one key count once, since they share a value. The same load peaks at 232 MiB, without errors.

**Limit.** One `MGET` is never split, so it holds all its small values without a reservation.

**Cost.** A batch starts when the previous one has been answered, so a slow key delays the commands of later batches.

**Test.** `TestBatchHoldsOnlyTheSmallValuesThatItHasReserved`. [keys-of-batches-exceed-memory.md](keys-of-batches-exceed-memory.md) has since replaced the window by a reservation, and removed the limit.
