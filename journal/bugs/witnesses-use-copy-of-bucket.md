# All witnesses could use a copy of the bucket (partly a limit)

**Symptom.** With every answering node on a copy, a compaction was committed there. Back on the original, its keys were unreadable.

**Cause.** A copy has the label, and the votes compare the nodes' buckets only with each other.

**Fix.** The system state lists the endpoints of the cluster's bucket. A node with another uploads only if a member with a listed one finds the object, and a probe that such a member finds adds the endpoint. The system leader also records when its bucket shows an earlier token. Either condition stops uploads and eviction until `tierkv bucket accept`.

**Rejected.**

- A setting: `restore --with-settings` would bring another cluster's endpoints, and a proxy for each node would need an operator at each join.
- Comparing with the last stored token: a leader that alone used a copy and returned would stop the whole cluster, although the votes had kept it from committing anything. A token counts once the witnesses have found a later probe, which the leader repeats every 30 s while it sees uploads. Unconditional probes exceeded the request budget of an idle cluster.
- Stopping only eviction: a compaction's output has no hot copy.

**Cost.** A change of all endpoints at once needs one command. The leader's probe adds a PUT, four HEAD requests and a renewal at most every 30 s.

**Limit.** A current copy behind an unchanged endpoint looks like the bucket. The confirmed token is in the leader's memory, so a replacement across a restart or a change of leaders is not noticed either.

**Tests.** `TestUnknownEndpointsNeedAnOperator`, `TestEarlierTokenStopsUploadsAndEviction` and `TestFaultModelLimitWitnessesUseCopyOfBucket` in internal/cluster/ownership.
