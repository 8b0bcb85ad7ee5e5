# After a repair of the system range, a split reused the ID of a lost one

**Found by** a model's reading of [the random gap](lost-split-reuses-range-id.md), and shown in simulated time only.

**How it showed.** A split reached two of three live nodes. One of them was restored with its memory, and served while the other, the witness, was down. The system range moved off the witness, as it does first in a repair.
The next split got the lost ID in 8 of 8 seeds. Once the witness returned, a get returned the lost value instead of a later write in 4 of them.

**Cause.** Neither allocation had a gap: no node was down at the first, and no member of the system range at the second.

**Fix.** An allocation skips the gap while any node that is not decommissioned is suspected or sends no reports. In 24 seeds, no ID was reused and no get was wrong. In 19 of them the keys were unavailable, which the group ID and the export of the lost child have since fixed.

**Still open.** A new system leader notices a down node that shares no range with it only after the down timeout. An allocation after the witness's return has no gap either, if the restored node has not retired.

**Cost.** Range IDs have gaps after the outage of any node.

**Test.** `TestLostRangeIDIsNotReusedAfterRepairOfSystemRange` in internal/server/node.
