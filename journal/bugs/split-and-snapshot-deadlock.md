# A split and a snapshot deadlocked a range with a live majority

Found by a model-run check of the known bugs.

**Symptom.** The leader applied a split and was lost. One survivor had the entry without its commit, and the other had only the child, which had moved off the first. The parent served nothing.

**Cause.** The second survivor refused the wide snapshot. Only an offer from the child told the first that the split had committed, and the child sent none to a former member.

**Fix.** After a failed snapshot, the sender looks up the range that starts at the key of each uncommitted split in its log, at the receiver and then at that range's leader. If its ID is the entry's child ID, the entry is committed.

**Rejected.** Any newer overlapping descriptor is no proof: it can come from another leader's split.

**Cost.** Up to two calls after a failed snapshot, only while the log has an uncommitted split.

**Test.** `TestSurvivorsCompleteASplitWhoseChildHasMoved`.
