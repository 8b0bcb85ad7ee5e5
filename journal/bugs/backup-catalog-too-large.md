# `backup create` stored a catalog that no command could read

Found by a model-run check of commands.

**Symptom.** 560 ranges had range deletions with long bounds. The backup was listed as complete, and `restore` refused its part of 269 MB as corrupt.

**Cause.** A part ended by its number of references, and the reader refused a file above 256 MiB.

**Fix.** A part also ends at 16 MiB. The reader accepts the size that the checksummed summary names, so such backups of earlier releases can be read. A summary above the reader's limit fails the backup.

**Rejected.** Only raising the reader's limit would leave parts unbounded in memory and in one request.

**Cost.** Each range is encoded twice.

**Test.** `TestLongKeysEndAPart`.
