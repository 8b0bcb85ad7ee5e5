# Leader zones were shifted by a key group rule, and ignored without `auto_balance`

Found by a model-run test, on real processes.

**Symptom.** After `PlanPartitions` and `key-group set`, 26 of 40 ranges were led outside their partition's zone. With `auto_balance=false`, leaders did not return after a restart.

**Cause.** A realignment splits one group off the left range and merges the large right range into it, and a merge prefers the left zone. Placement returned leaders only as a part of balancing.

**Fix.** The realignment clears the zone of the small ranges first. Copying the right range's zone was rejected, since it races with the realignment of another boundary in the same group. Placement returns leaders unless balancing is paused.

**Test.** `TestRealignmentKeepsLeaderZones` in internal/operations/grouping, and `TestLeadersReturnToTheirZonesWithoutAutoBalance` in internal/cluster/placement.

**Cost.** One call and at most one log entry for each realigned boundary.
