# A read that held the last reference to a hot list leaked its tables

**Symptom.** In the simulator, with fast writes and a small disk, a node stayed at its disk limit for good. Its replicas had no hot table, but 2 MB of tables were held until a restart.

**Cause.** `Version.OmitOldest` returns a shorter list that shares the original's reference count. The last `Release` released only the tables of the list on which it was called.
A get that is answered on the worker shortens its list to nothing, so each one that overlapped a flush or an eviction leaked the old list. In 0.5 only the extraction of a range for a recovery could do that.

**Fix.** The last release always releases the original's tables.

**Test.** `TestLastReleaseThroughAShortenedVersionFreesAllTables`.
