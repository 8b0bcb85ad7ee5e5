# A restored node without replicas exited as a copy

**Found by** simulator seed 103 at `617ab44d`.

**How it showed.** All nodes had restarted. Before the cluster stored a new token, the disk of a node without replicas was rolled back to before that start. The node wrote `STALE_COPY` and needed an operator.

**Cause.** It lacked a start that had left a claim on the current token, which is the only sign that all disks have returned to snapshots. A single old disk is normally retired by its witnesses first, but a node without replicas has none.

**Fix.** A directory without replicas skips that check. It holds no old value and no vote. If all disks were restored, the nodes with replicas still stop by their own claims.

**Test.** `TestRollbackOfDiskWithoutReplicasBeforeFirstTokenNeedsNoOperator` in internal/cluster/ownership.
