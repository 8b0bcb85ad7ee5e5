# `backup verify` and `backup create` overlooked damaged objects

Found by a model-run check of backups.

**Symptom.** `backup verify` passed a file with appended bytes, which `restore` refused. `backup create` reused an object with a damaged table that only an earlier backup needed, and did not repair it.

**Cause.** A read took only the expected length, and a check covered only the tables of the current manifests.

**Fix.** `backup verify` compares the listed sizes. `backup create` checks every table in an object's directory. If the cluster's own object fails that check, it falls back to the tables that it needs.

**Rejected.** Always requiring all tables: damage in a dead table of the cluster, which nothing repairs, would stop every backup.

**Cost.** Checksums of dead tables, whose bytes were read anyway. Objects of table format 1 have no directory, and are checked as before.

**Tests.** `TestVerifyReportsLongerObject`, `TestDamagedTableThatOnlyAnEarlierBackupNeeds`.
