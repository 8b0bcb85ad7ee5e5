# `recover range` replaced intact objects by hot copies that differed from them

**Found by** a model-run test of the upgrade from 0.4, on real processes.

**How it showed.** The survivor had [a gap from 0.4](increment-omits-backfilled-tables.md), and the bucket had lost one unrelated, later object. After the recovery, 900 of 900 keys were wrong, and `verify` found nothing.

**Cause.** The recovery read the replica with its unverified tables. After any damage it takes all runs that have hot copies from those copies.

**Fix.** It takes unverified tables as evicted, as reads do, so their runs stay. Detached copies get the same treatment. If a damaged table has only unverified copies, the command stops before it discards them, and the operator chooses: `--accept-unverified-copies`, as for `verify`, or `--accept-missing-objects`. Copies that are known to differ are never used.

**Cost.** One more flag, and an operator's step where 0.4 rebuilt by itself. With that flag, the copies also replace the intact runs that they cover.

**Tests.** `TestRecoveryKeepsIntactObjectsBesideDifferingCopies` and `TestRecoveryNeedsConsentToUseUnverifiedCopies` in internal/replication/multiraft. The change for detached copies has no directed test.
