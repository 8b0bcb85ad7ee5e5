# A node did not log that its join address belonged to another cluster

**Found by** a model-run test on real processes.

**How it showed.** A node of a destroyed cluster was started with its successor in `--join`. It logged only that it could not reach the system range.

**Cause.** The exchange of addresses got a refusal that named both clusters, and dropped it like a failed connection.

**Fix.** A permanent refusal, which an incompatible release causes too, is logged once for each address.

**Test.** `TestJoinAddressOfAnotherClusterIsLogged` in internal/cluster/discovery.
