# Generation floors prevented the rebuild of live tables

**Found by** a model-run test, on real processes.

**How it showed.** `gc run` reported an object as lost although every replica had its hot copies: after `import --allow-deleted-keys`, or after the expiry of a table that spanned both sides of a merge.

**Cause.** Both raise floors above the generations of live tables. A rebuild refused any such table, because an earlier release could give a joined table an oldest generation that expired writes have too.

**Fix.** From cluster version 5, a reference records that its oldest generations are exact: an upload's always are, and a compaction's if those of all its inputs were. The rebuild of such a table reads below the floors.
A tombstone there may have been dropped before an import put a row below it. It is left out if the table had no tombstones, and kept if it hides nothing or a value that was not imported.

**Rejected.** Separate floors for imports, and table boundaries at the sides of a merge. Each fixes one trigger, and the boundaries would make the rewrite of a fragmented run due again and again.

**What remains.** If the table had tombstones and such a tombstone lies above an imported row, nothing shows whether the row was hidden, so the rebuild is refused. Tables of release 0.4 keep the old rule.

**Tests.** `TestTableIsRebuiltAfterImportOfDeletedKeys`, `TestTableAboveExpiredTableOfBothMergedSidesIsRebuilt` and `TestKnownIssueTableWithTombstonesIsNotRebuiltAboveImportedKey`.

**Cost.** Two bytes in each reference. Reads below the floors still use the bucket.
