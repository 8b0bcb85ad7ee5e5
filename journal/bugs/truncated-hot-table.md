# A truncated hot table retired the node

**Found by** a model-run check of disk faults.

**How it showed.** One table file of a stopped node lost its last byte. The node retired and copied all its replicas again, whereas a flipped bit in that byte cost one snapshot.

**Cause.** Opening the hot tier failed as corrupt for a file that was shorter than its references.

**Fix.** The file is marked as damaged from its end on, and each replica with a table beyond that is repaired from its leader. Log and votes are intact, so the node keeps its ID.
The repair starts with the node and does not wait for a read: otherwise the same accident on the next node could remove the last copy.

**Cost.** None.

**Test.** `TestLostTableFileIsRepairedWithoutRetirement` in internal/server/node.
