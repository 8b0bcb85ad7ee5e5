# Old directories that run an earlier release store no claim

Found by a model-run check of [the claims](short-run-leaves-no-claim.md).

**Symptom.** A stopped cluster of `f6a8410` was copied. Its old directories ran that release again, acknowledged a write and stopped 2 s later. The copies, on the current build, took over and returned the old value. The manual named only `bc0087f` as unprotected.

**Cause.** Claims are newer than both releases.

**Wrong guess.** That there is no fix, since the released program cannot change, and the copies see the same bucket as after a move whose old directories never ran. That move need not work in one start.

**Fix.** A data directory of a version below 3 refuses a start at a new location, or with an unfinished move, before anything marks it. After an upgrade in place the old release refuses it, so every directory that a later move leaves behind stores claims. The check is per node, so it covers a partial move.

**Cost.** Two steps. A container without a stable host name has no start in place, so `--allow-moved-upgrade` overrides the check. `tierkv dev` passes it, since a copy of its directory has its own bucket.

**Rejected.** Writing `STALE_COPY`, whose deletion would be the override. It would also block the upgrade in place that the error recommends, and needs a record of the deletion in a directory that the old release must still open.

**Remainder.** Version 1 stores no location, so only a new address shows its move.

**Tests.** `TestMoveAndUpgradeInOneStartIsRefused` and `TestEarlierReleaseMovesAfterUpgradeInPlace`. They lower the directory's version and drop the claims of the current build.
