# An erasure was undone while an import read its files

Found by a model-run test on real processes, without a fault.

**Symptom.** `delete-range` succeeded while `import run --allow-deleted-keys` printed "reading and sorting rows". The import then brought all 2,000 rows of that meter back. Reading can take hours, and every cluster with an earlier erasure under the prefix needs the option.

**Cause.** The option covers the deletions before the holds are taken, and the run took them only after it had read its files.

**Fix.** With the option, `PrepareRun` begins the import. Invalid files or a refusal abort it again, unless another command has changed its record.
Beginning early would by itself have removed two checks: a run that is killed while it reads leaves an open import, which the repeat of a finished run, or a run without the option, could join. So the record is provisional until a run with its input, or `import begin`, has passed those checks.

A second test found that a run without the option could join while the record was still `beginning`, which is now refused too. It also showed that a reload after an interrupted run and a `delete-range` stores nothing, since the open import honours that deletion. Such a run cannot be told from a resumed one, so the command says that it continues an import.

**Rejected.** Refusing the run if anything was deleted meanwhile: the ranges do not count deletions, and live traffic would refuse every run.

**Cost.** Nothing under the prefix expires while the files are read. The holds hide the uploaded hot copies in the spans of forgotten deletions, now also for a run whose files turn out to be invalid (`CanceledImportHidesHotCopies`); hiding them at the first load instead would change the state machine, which was too late to test.
The fix needs cluster version 5. A third test showed two new revivals when a run began early without a record: a run without the option joined a killed one, and an invalid file ended an import that `import begin` had confirmed (`TestRunBeginsNoImportBeforeFinalization`).

**Also.** The same test reloaded keys after point deletions, and got none of them, since their tombstones still existed. The manual said that the option "revives every key"; it now says "can", as in 0.4, and that a reload needs `delete-range`.

**Tests.** `TestErasureWhileRunReadsItsInputIsKept`, `TestProvisionalImportKeepsChecksOfNewImport`, `TestRunThatIsKilledWhileItBeginsAdmitsNoRunWithoutOption`, `TestCanceledRunAbortsOnlyItsOwnImport`.
