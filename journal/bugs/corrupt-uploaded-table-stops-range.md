# A flipped bit in an uploaded hot table stopped a range whose majority was up

Found by a model-run check of the core.

**Symptom.** One node was down, and a second needed a snapshot, which met a corrupt table of the third. The range had no leader until the first node returned, although the bucket had every key.

**Cause.** A replica with a corrupt table never campaigns, and only a leader could repair it. The shorter log of the other replica could not win.

**Fix.** If a damaged replica has no leader after 5 s, it verifies its tables. If the corrupt ones are uploaded, it evicts them with all older ones, verifies the rest, and may lead again.
The eviction guard keeps the tables while one of their objects is missing.

**Rejected.** Evicting at the first report would drop hot copies that a leader's snapshot restores.

**Cost.** Those keys are read from the bucket. A damaged replica without a leader reads all its tables, at intervals that double up to a minute.

**Tests.** `TestCorruptUploadedTableDoesNotStopRange` and `TestCorruptTableIsKeptWhileItsObjectIsMissing` in internal/operations/verify.
