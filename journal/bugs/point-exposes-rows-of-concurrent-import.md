# A recovery point had imported rows without concurrent writes

Found by a model-run test, on real processes.

**Symptom.** A put and a delete were acknowledged during `import run`, before its rows were loaded. After `gc run` and `recover cluster`, both keys had imported values, which no read had returned.

**Cause.** [The first fix](point-exposes-hidden-import-rows.md) uploaded the ranges only before the load.

**Fix.** A range records the generation that was open at its last commit of rows. A cycle uploads that generation, admits no rows meanwhile, and checks the state at its entry. If the upload fails, the point keeps the range's previous manifest.
A run also ends with an upload. That alone misses a cycle during the run, and a killed command; it is what remains before finalization. Dropping it afterwards was a wrong guess: if the range then lost its majority, a point could not take a replica's manifest, and lacked its range deletions. An upload before each release of a hold would make an abort wait for the bucket.

**Test.** `TestPointWithImportedRowsHasConcurrentWrites` and `TestPointOmitsImportedRowsIfUploadFails` in internal/operations/recovery.

**Cost.** Cluster version 5. One more upload in each cycle for each range with new rows. Loads pause for up to 4 s, and a range whose upload takes longer while it is being loaded misses that point.
