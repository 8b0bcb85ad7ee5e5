# CI ran no real power loss, and no node with the race detector (fixed)

**Found by** a model's reading of the test suite.

**Fix.** `.ci/power-loss` and `.ci/race-nodes` each run the fault test for 30 s. Neither found a bug of the product in its first runs.

**One failure of the harness.** The first run remounted a node's file system read-only, in the state that the cut had left. Other programs on the machine were creating mount namespaces, whose copy of a mount keeps it alive through `umount`.
That cause was inferred, and a model-run test met the same with its own disks. The test now has a private namespace, and passed three times beside those programs.
