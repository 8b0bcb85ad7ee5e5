# `status` said `ok` while damaged checkpoints refused writes

**Found by** a model-run test, which ran `status` 3 s after `verify` had found damaged checkpoints.

**How it showed.** Health was `ok` above the critical problem `checkpoints_erased`. With a majority in that state, every write was refused.

**Cause.** Such a node tells its peers that it is at its disk limit, but not `status`, whose health ignored the separate flag. It also ignored a rolled-back disk, which serves nothing.

**Fix.** Both have a node health of their own, which degrades the cluster. A node with damaged checkpoints does not count toward a writable majority.

**Wrong guess.** A report that was up to 5 s old. `status` reads the flag anew for each call.

**Cost.** None.

**Tests.** `TestErasedCheckpointsRefuseWritesUntilRollingRestart`, `TestNodeWithDamagedDataDirectoryDegradesCluster`.
