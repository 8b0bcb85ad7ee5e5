# A range with over 16 runs stopped range deletions on its nodes

Found by a model-run test, on real processes.

**Symptom.** Four retention rules kept 20 runs of one range apart. After about 43,700 range deletions, none succeeded in any range of its nodes, although the bucket was healthy.

**Cause.** Retention raises a range's run limit, but the compactions that remove deleted data were planned only up to 16 runs.

**Fix.** They now use the range's own limit, also for tombstones and hidden values.
Rewriting one run at a time reads less, and was tried first. But a range gets one plan in each poll, so 20 runs took over a minute, in which no deletion succeeded.

**Test.** `TestRangeDeletionsArePrunedInRangeWithManyRuns` in internal/tiering.

**Cost.** Such ranges now pay for these rewrites, like all others. One reads each age group once for every older group.
