# A backup stored an object with a corrupt directory magic

**Found by** a model-run check of backups, on real processes.

**Symptom.** After a flipped bit in the last byte of one GET, `backup create` stored that body, and the next backup did not repair it. All keys were restored correctly.

**Cause.** `verifyContent` took a missing magic for format version 1.

**Fix.** The manifest tells whether an object has a directory. `checksAllTables` is set only for such objects, and then a missing magic is corruption. `backup verify` still checks only the referenced tables.

**Test.** `TestBackupReplacesCopyWithCorruptDirectoryMagic` in internal/operations/backup.
