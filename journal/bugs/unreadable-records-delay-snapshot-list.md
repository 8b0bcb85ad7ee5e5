# Unreadable snapshot records delayed `snapshot list`

**Found by** reading.

**How it showed.** The [earlier fix](unreadable-snapshot-record-stops-all.md) covers the snapshots that the system state has. With 200 unreadable records of others, as after a recovery, the list took 17 s in simulation.

**Cause.** Each 16 records took their own timeout of 2 s.

**Fix.** The leader reads no further record after 8 failures. It starts at a random one, and repeats that each minute.

**Cost.** Among 8 or more unreadable records, a readable one can take several minutes to be adopted. Its name stays reserved.

**Test.** `TestUnreadableRecordsDoNotDelayTheList`.
