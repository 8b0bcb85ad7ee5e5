# A claim retired disks that were current

**Found by** a model-run check of the [refusal of disks that lack a claimed start](truncated-owner-objects-hide-rollback.md). No release has it.

**Symptom.** All nodes retired, and their data was unreachable, in two cases:

1. A copy of a stopped cluster, with the same addresses, host names and paths, got a lease and stopped within 6 s, before its first token. Then the original started.
2. No copy existed. All nodes restarted in a short bucket outage, the listing of claims executed after the node's late claim was stored, and a lease then came from the bucket.

**Cause.** A claim on the current token with at least the directory's start count was taken for proof of a rollback. A copy stores the same name, and so does the process itself. Two of its three puts did not wait for the listing.

**Fix.** Every put of the claim ends the listing first. A node whose machine record matches its disk ignores such claims. After a reboot, case 1 has the same inputs as a rollback of all disks, so the node writes `STALE_COPY` and exits. It adopts the claim's start count, so deleting that file suffices.

**Options.**

| Option | Result |
|---|---|
| Remove the check | A rollback of all disks serves old values with a working bucket again. |
| Refuse despite a matching machine record | It also protects the copy's writes, but a restart in place then needs an operator because of a copy (I14). |
| Only withhold the lease | The leader stores a token after 6 s, and a restart raises the start count. Either ends the refusal. |
| Write `STALE_COPY` at once | Tried. It preceded the witnesses of a single restored disk, which then needed an operator. The node now waits for them for the first 2 s of the process. |

**Tests.** `TestOriginalStartsAfterShortRunOfIdenticalCopy`, `TestRebootedOriginalStartsAfterDeletionOfStaleCopyFile`, `TestLateListingOfOwnClaimStopsNoNode`, `TestRollbackOfOneDiskBeforeFirstTokenNeedsNoOperator`; `TestClaimsStopRollbackOfAllDisks` is unchanged.
