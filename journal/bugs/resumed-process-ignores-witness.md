# A running witness did not stop a process that resumed from a memory snapshot

**Found by** the test for the [limit of resumed processes](equal-terms-hide-rollback.md). Two simulations with one seed are equal up to the snapshot, so the second can take the witness's disk from the end of the first.

**How it showed.** The resumed leader kept serving beside a witness that had ten later writes, and a get returned the old value.

**Cause.** A peer's record was compared only with the ends of earlier boots. A resumed process has the same boot as the record.

**Fix.** A record of the current boot with a WAL sequence above the synced one retires the node. No format changes.

**Not covered.** Once the process has synced as many records as it lost, the record proves nothing. It can also answer requests until the witness's first heartbeat arrives.

**Test.** `TestWitnessRetiresResumedProcess` in internal/server/node.
