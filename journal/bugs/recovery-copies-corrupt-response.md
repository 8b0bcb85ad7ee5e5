# `recover range` stored a corrupt response as the copy of an object

**Found by** a model-run check of [the fix that added the copy](recovery-adopts-garbage-of-generation-0.md), on real processes.

**Symptom.** With one flipped bit in one GET body, the command exited with 0, and reads of the rebuilt range failed with "corrupt data". No range named the intact original any more.

**Cause.** The copy used `Objects.Get`, which verifies nothing. `PutVerified` compares only with the bytes that it is given.

**Fix.** The read verifies the directory and all tables, and is repeated if they fail. An object that is damaged in the bucket is copied as it is, since its other blocks may be the last copy, but only if the bucket's CRC-32C matches the body. Otherwise the command stops and names it.

**Search.** The other reads without `Verify` check their bytes afterwards: compaction inputs, object directories in the collector, witness objects, the owner record, and the chunks of a backup. `verify` reads one byte and ignores it.

**Tests.** `TestRecoveryCopiesNoCorruptResponse` and `TestRecoveryCopiesObjectWithDamagedDirectory` in internal/operations/recovery.
