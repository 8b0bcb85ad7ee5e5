# A recovery point exposed imported rows that hot writes had hidden

Found by the [final check](../final-check.md), on real processes.

**Symptom.** `import begin`, a put of one key, a deletion of another, `import run` with rows for both, `gc run`, and `recover cluster`: both keys had their imported values, which no read had ever returned.

**Cause.** An import adds all rows as the oldest run, and relies on newer entries to hide some. A point holds only the manifest, so it had the rows without the entries that were not uploaded yet.

**Fix.** `import run` first uploads the ranges that it will load. A write that is concurrent with the command can still be lost without its row, which is the history in which the import came first.
A backup without a snapshot must hold a value that a get could have returned, so a range refuses `CommitImport` between that backup's seal and its manifest, as it does for an expiry. Snapshots already did.

| Option | Verdict |
|---|---|
| Upload before each load of 6 MiB | Under live writes, a range of 33 GB would get thousands of small runs. |
| Omit the rows that hot entries hide | Needs a scan of the hot tier for each load, and still misses the writes during that load. |
| **Upload once for each command** | Costs what one `range tier` of the span does. |

**Tests.** `TestPointWithImportedRowsHasEarlierWrites` in internal/operations/recovery, and `TestExportedRangeHasNoRowsThatLaterWritesHide` in internal/tiering.
