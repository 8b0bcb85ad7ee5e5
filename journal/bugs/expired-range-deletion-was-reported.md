# A recovery point reported a range deletion that apply refuses

**Found by** a model-run comparison of the five interpreters of a log's tail. It was shown on a constructed log.

**How it showed.** An unapplied write batch raised the deduplication horizon above the stamp of the range deletion after it. The point reported that deletion, and `--uncertain-keys drop` would have executed it.

**Cause.** The collector's replay skipped write batches.

**Fix.** It uses the common replay, which applies them.

**Cost.** A cycle decodes the unapplied batches of the ranges that did not answer.

**Test.** `TestReportedDeletionsAreThoseThatApplyWouldExecute` in internal/tiering/gc.
