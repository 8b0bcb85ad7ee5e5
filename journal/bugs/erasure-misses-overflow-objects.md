# The erasure exited with 0 and left values in a dead node's overflow objects (B39)

**Found by** a model-run test on real processes.

**How it showed.** After the documented erasure, 211 MiB of a dead node's overflow objects still held the values, and every command had exited with 0.

**Cause.** A cycle keeps the overflow objects of a node that does not answer, since that node may need them, and only logged it.

**Fix.** The report names those nodes, and `gc run --grace 0s` exits with 1 until they are started or decommissioned. Deleting the objects was rejected: they can hold the last copy of a write if other replicas are lost.

**Test.** `TestCollectionNamesSilentNodeWithOverflowObjects`.
