# Old directories that run an earlier release store no claim

Found by a model-run check of [the claims](short-run-leaves-no-claim.md).

**Symptom.** A stopped cluster of `f6a8410` was copied. Its old directories ran that release again, acknowledged a write and stopped 2 s later. The copies, on the current build, took over and returned the old value. The manual named only `bc0087f` as unprotected.

**Cause.** Claims are newer than both releases.

**No fix.** The released program cannot change, and it stores nothing about its start until it has replaced the token. The copies therefore see the same bucket as after a move whose old directories never ran, which must work. The manual now states the limit.

**Test.** `TestKnownIssueEarlierReleaseStoresNoClaim` is expected to fail. It drops the claims of the current build, since the suite has no released binary.

**Independent check.** The argument holds: a copy that waits for the bucket finds nothing there. It covers a partial move too, which the README's row now says. In one run of that, with two old directories of five on `f6a8410`, the copies served nothing, and second copies retired, so the write was unreachable.
