# Import reported rows that existing keys hid as imported

**Found by** a model-run test of corrected readings.

**How it showed.** After `put c/1 old`, an import of the row `c/1,new` printed "Imported 1 rows" and changed nothing. So did a row whose key had been deleted.

**Cause.** The summary had the number of distinct keys in the files. Rows become the oldest run, so no step ever looked at the stored keys.

**Fix.** The leader compares each call's rows with its data before the load. The summary separates added rows from those hidden by an equal value, another value or a deletion. Where no comparison ran, it says "at most". See [the design](../import-summary.md).

**Tests.** `TestImportCountsHiddenRowsInEveryTier` and `TestResumedImportCountsLoadedRowsAsExisting` in internal/tiering, and `TestImportCommands` in test.
