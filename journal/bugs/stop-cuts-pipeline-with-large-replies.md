# A graceful stop cut short pipelines with large replies

Found by a model-run check of the fix for [short pipelines](stop-cuts-short-pipeline.md).

**Symptom.** A client sent 2,000 pairs of a `GET` of 20 KB and a `SET` within 2 s, and then read. At most 1,500 were answered.

**Cause.** A stopping node [discarded input](stop-during-large-pipeline.md) as soon as a write blocked, even within its 3 s of grace.

**Fix.** The backlog is filled until the grace is over. All 2,000 are answered. Longer pipelines were [still cut](stop-cuts-long-pipeline.md).

**Cost.** A pipeline above the backlog budget blocks until the end of the grace before it is cut.

**Test.** `TestStopAnswersClientThatSendsBeforeItReads`, which used to expect the cut.
