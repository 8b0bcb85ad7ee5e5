# A record for each import

## Problem

An import existed only as holds in its ranges, and each command guessed its state from them. A range without a hold may not have got one yet, may have released it, or may have lost it in a recovery.
The command took a new hold in all three cases, and `--allow-deleted-keys`, which every cluster from release 0.3 needs, then revived keys that were erased during the import.
Model-run tests found this in five forms: [a repeated last step](bugs/repeated-import-revives-keys.md), [a delayed abort](bugs/delayed-abort-ends-later-import.md), [a delayed begin](bugs/delayed-begin-opens-import.md),
[a recovery](bugs/import-after-recovery-revives-keys.md) and [a second run](bugs/second-run-ends-first.md). Nothing could [count the imports](bugs/open-imports-have-no-limit.md) either.

## Options

| Option | Verdict |
|---|---|
| More marks in the ranges: the input beside the ended ID, a cancelled hold, a count of begins | Each fixes one form. A rebuilt range has no marks, and a merge must choose between two. |
| The record in the prefix's first range | `recover range` loses it together with the holds, and it must follow splits and merges. |
| The record in the bucket | An abort would need the bucket, and a change needs a conditional PUT. |
| **The record in the system range** | One linearizable place, which recovery points already store. |

## Decisions

- **The phase says whether a missing hold is an error.** Holds are taken only while the record is `beginning`, and released only after it has ended.
- **The range's leader reads the record,** after it has read the counters that its command names. A sequence from the client was rejected, since a recovered or rebuilt range has none to compare it with.
- **The records have their own sequence.** With the administrators' tickets, the owner of one prefix could supersede their commands, and push their outcomes out of the history. Only overlapping imports conflict.
- **The repeat of a finished run is refused, not skipped,** once its holds are gone and keys may have been deleted. The first design returned success, which would silently ignore an import that is meant to bring back rows after a mistaken erasure.
- **A second input is refused.** Letting both run, until the last one ends, would keep the import open for ever after a file was corrected, and stop expiry. A takeover by `import begin` would bring the bug back for programs that call `BeginImport` before each `Import`.
- **Clients of 0.4 keep working,** except where they would revive keys.

## Cost

Cluster version 5. An import needs the system range, which each range asks once at the begin and once at the end. A run makes three changes of the system state.
Before finalization there is no record, so a delayed abort or begin, the repeat of a run that has ended everywhere, and the recovery of all of an import's keys behave as in 0.4.

## What an independent check found

A model-run test of the first version revived keys in four more ways.

| Way | Fix | Test |
|---|---|---|
| The input's ID was a hash of the compressed blocks, whose bounds depend on the CPU count and the files. The same command on another machine counted as other rows. | The ID is a sum of the rows' hashes. | `TestInputIDDependsOnlyOnRows` |
| A backup had no records, so an open import did not fail after `restore`. | The summary holds them. | `TestRecoveryFailsOpenImport` |
| An import that began before finalization got its record only at its next command. | `upgrade finalize` stores it, marked so that a client of 0.4 can still finish the import. | The same, and `TestClientWithoutRecordsContinuesInheritedImport` |
| 16 aborts with long prefixes displaced all finished records. | Aborted records have their own limit, and each user displaces its own first. The manual states the bound. | `TestFinishedRecordOutlastsAbortsAndImportsOfOtherUsers` |

A second check found that the end of such an inherited import by a client of 0.4 was stored as an abort, so a repeat with 0.5 revived keys. That client sends the same request for a run and an abort, and no input ID.
The record is now `finished` with an unknown input, which refuses any run of its prefix that could revive keys, and never counts as that run's success (`TestRunAfterClientWithoutRecordsEndsInheritedImportNeedsNewBegin`).
The cost: while that record is kept, such runs need `import begin` first, even with other rows.
