# Cluster version 5

**Problem.** Several fixes need a format. Every gate of 0.4 asked "is the cluster finalized?", which compared with `version.Cluster`. Raising that constant alone would have turned off
atomic writes, snapshots, feeds and 0.4's own fixes for the length of the upgrade. The gates also kept the writers of version 3 alive, and with them the losses of 0.3.

## Options

| Question | Option | Outcome |
|---|---|---|
| Gates | Keep `IsFinalized`, and edit its callers at each release | Rejected: a forgotten caller compiles, and turns a feature off |
| | Each gate names its version: `Supports(version.Cluster5)` | Chosen. `IsFinalized` is gone, so no old gate can remain. |
| Clusters of version 3 | Keep writing version 3 until `upgrade finalize` | Rejected: three versions in one binary, and the losses of that state stay |
| | Mark their directories with version 5 at start | Rejected: an operator who restarts one node of an unfinalized 0.4 on 0.5 by mistake could not return |
| | Treat a state without a version as version 4, and record nothing | Rejected: 0.4 would take that cluster for unfinalized after a return, although it has feeds and snapshots. Apply of an old `FinalizeVersion` entry would change too. |
| | Mark the directory with 4 at start, refuse frames of version 3, and let the system leader commit version 4 | Chosen. The result is a finalized 0.4 cluster on the new binaries. A node that is upgraded alone takes no part, and 0.4 opens its directory again. |

A joining node and a command of 0.4 send the oldest version that they support, which is 3, beside their newest. `CheckSender` therefore accepts any interval that contains the active version.

## Deleted

All checks for version 4, `recover range --confirm-nodes-stopped`, the inspection of survivors that run 0.3, the clients' translation of that release's errors, and a node statistic that only it read.
The guard file that stops `backup expire` of 0.3 stays, since a scheduled job with that binary could still delete objects that newer backups need.

## Tests

- `TestStoredClustersOpen` opens the fixtures of all four releases, and requires active version 4 before it finalizes. The fixture of 0.4 was written by the unmodified `8c686dcd`.
- `make test-upgrade` runs beside the real 0.4: forward, back, forward and finalize under load. Halfway through each pass, the commands of both releases use key groups, atomic writes, feeds, snapshots, export and import.
  In one run on a busy machine, 168,115 calls succeeded and none failed; the longest took 63 ms.
- `TestRollingUpgradeMigratesUnfinalizedPreviousReleaseAfterStop` upgrades one node of an unfinalized 0.4 alone, returns it, and then migrates all after a stop.
- Tests whose only subject was a refusal or a format of version 3 were deleted.
