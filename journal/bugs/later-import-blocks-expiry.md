# History that was imported in chronological order did not expire

Found by two model-run tests, on real processes.

**Symptom.** Rows with `--write-time 2020-12-31` outlived a rule of 365 days, if a later import had recent rows of the same meters. No key was in both files.

**Cause.** Each import becomes the oldest run, and a table stays while the span of an older one overlaps it, whose values could reappear.

**Fix.** Once a table has expired and waits only for imported rows, a compaction compares their keys. The keys that only the table has move to a new oldest run, which then expires as usual. The others stay, with the write time of the rows below them, and count as imported. In the first version they did not, and a model-run check showed that they then blocked all runs above them.

| Option | Verdict |
|---|---|
| Insert an import's run by its write time | It would replace the values above which it lands. |
| Sort the runs by age after each import | Ten yearly imports would rewrite the first one nine times. |
| Drop the expired keys in the compaction | It would need all that `ExpireData` has: agreed clocks, fences, floors for hot copies, feeds and snapshots. |
| Demote below any table | The rebuild of a lost table can add overwritten values, which would then lie above the demoted ones. Imported tables are never rebuilt. |

**Test.** `TestChronologicalImportsExpireInTime`, `TestLiveWritesAboveLaterImportExpireInTime` and `TestImportDuringDemotionReplacesNoValue` in internal/tiering.

**Cost.** Cluster version 5. The expired table is written once more, and the imported tables below it are read twice.
