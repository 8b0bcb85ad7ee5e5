# A removed copy omitted the tables of a large unapplied upload

**Found by** a model-run comparison of the five interpreters of a log's tail. It was shown on a constructed log.

**How it showed.** After a crash, a replica's unapplied entries were the progress mark of an upload and its commit. Its removal took those hot tables for pending ones, and dropped them without a check of their objects (I15).

**Cause.** The replay continued only past three listed commands. Every upload of several objects logs a fourth before its commit.

**Fix.** It stops only at an effect that seals, hides or moves data.

**Cost.** None.

**Test.** `TestRemovedCopyIncludesUnappliedUpload` in internal/replication/lastcopy.
