# One corrupt GET gave a complete export without rows

**Found by** two model-run tests with a proxy that flips a bit.

**How it showed.** With `"files"` read as `"giles"`, the manifest listed 0 of 2,000 rows, and an empty file replaced the first one. Other bits gave a wrong `rows` or `crc32c`.

**Cause.** The records in `_progress/` had no checksum, and their verifier accepted anything.

**Fix.** A record has a CRC-32C, and must equal its own encoding. A finished partition that is damaged fails the command, which names the part to repeat.
All other GETs were read for the same omission, and only import had it. `TestEveryGETIsVerified` fails for a new read without a verifier, and lists where each of the present ones is checked.

**A first version hung** for 10 minutes when s3sim had truncated a record to 2 bytes and corrupted 30% of the GETs: the client wants 25 equal reads to call so few bytes corrupt. A record below the least possible size is no longer read.

**Cost.** 0.5 does not resume an export of 0.4.

**Tests.** `TestNoCorruptGETChangesAnExport` in internal/operations/export, and `TestEveryGETIsVerified` in internal/.
