# A restore stored an object directory that a GET had corrupted

**Found by** a model-run check of the operator's commands, by reading; a test confirmed it.

**Symptom.** After a flipped bit in a read of the location, the restored object's directory did not decode.

**Cause.** A restore verified only the tables that the backup refers to.

**Fix.** It also verifies the directory and the other tables. A backup may hold damage there and must still restore, so such a body is accepted once two reads agree.

**Failed attempt.** Reading every object without a directory twice broke `bench depth`, whose generated objects can be read only once.

**Cost.** An object with such damage, or with unreferenced tables and no directory, is read twice.

**Test.** `TestRestoreStoresNoCorruptDirectory` in internal/operations/backup.
