# Probes passed although stopping a node would stop ranges

Found by model-run checks of ranges and of limits.

**Symptom.** `node wait-ready` and `/readyz` passed while a voter waited for a snapshot, was far behind after a pause, or had a cut link. The next stop then failed writes. `/readyz` also passed while the two running members of a range could not reach each other.

**Cause.** A lag of up to 256 entries counted as caught up even if those were compacted. A node checked its lag only after its start. Nothing considered cut links.

**Fix.** A member that needs a snapshot is behind. The coordinator names the running node with the most cut links, or else the most lagging ranges, and that node fails its probes. A majority must be connected to one possible leader. `wait-ready` waits for cut links.

**Rejected.** Failing the probe of every lagging node could empty a load balancer under overload, and one failing probe is enough to halt a rolling restart.

**Cost.** One node at a time can leave a load balancer although it forwards requests. The verdict follows the reports by about a second, and is absent without the system range. `TestEitherSystemRangeOrBucketGrantsLeases` expected passing probes beside a cut link, and now accepts that one obstacle.

**Tests.** `TestVoterThatAwaitsSnapshotFailsProbes`, `TestCutLinkFailsOneProbe`, `TestRangeWithoutConnectedMajorityFailsReadiness`.
