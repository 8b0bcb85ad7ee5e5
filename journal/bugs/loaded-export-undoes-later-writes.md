# Loading an export of lost writes undid later writes

It was a known issue, with the argument that the order of the two histories is unknowable.

**Symptom.** After an undetected rollback, `batch write` with all lines of the export replaced a value that was written later, and revived deleted keys.

**Cause.** The order is unknowable, but the lines need not be blind writes.

**Fix.** Each line has `"lost": true`. `batch write` reads the key, and applies the line, with a condition, only if the key has never been written. A range proves that from its tombstones and from the spans of dropped ones, which it keeps for imports. All other lines are reported as skipped, and `--force-lost` names the kinds that may be overwritten. A meter's lost readings are new keys, so they need no flag unless their span has had deletions.

| Option | Outcome |
|---|---|
| `if_absent` on each line | Revives a key that was written and deleted later. |
| Conditions from the last common recovery point | Also restores overwrites of unchanged keys. But a key that was absent at both times, as every new reading is, needs the flag, a key that returned to its old value is still overwritten, and the export would need the bucket, whose outage is what hides a rollback. |
| Compare when exporting | A replaced node has no cluster to ask, and the answer is outdated when the file is loaded. |
| Order by the tables' write times | A table's times span many writes, and range deletions have none. |

A skip is printed even with `--progress`, and counted on standard error. It first left the exit code at 0, as a key that an import does not change does. A model-run check objected: a script of 0.5 that loads an export and deletes it on success would have lost the skipped writes silently. A skip now exits with 1, as a failed condition does.

**Open.** The query of a key's history and the conditional put are two requests, and `if_absent` cannot see a tombstone. A deletion between them is undone. The fix is a condition that the leader evaluates under the key's latch, with a lookup that tells a tombstone from an absent key.

**Test.** `TestLoadedExportUndoesNoLaterWrite`, `TestLostWriteUndoesNothingUnlessForced`, and `TestBatchWriteSkipsLostWritesThatCouldUndoOthers` on real processes.
