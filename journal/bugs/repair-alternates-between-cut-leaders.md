# A repair alternated between two leaders for ever

Found by a model-run check of the fixes of the control plane.

**Symptom.** Neither survivor could reach the only other node of the lost zone. The ranges kept two replicas although nodes of other zones were free.

**Cause.** The planner preferred another leader to a worse spread across zones, and each transfer erased the record of the failure.

**Fix.** A range remembers its failed leaders until a move succeeds. When no other is left, it takes a receiver with a worse spread, if that adds a lasting replica. The spread is repaired once the link works.

**Rejected.** Accepting the worse spread at the first failure would copy the range twice whenever one leader is cut off.

**Cost.** The fallback takes one failed move for each possible leader. A new system leader starts again.

**Test.** `TestRepairAcceptsWorseZoneSpreadIfNoLeaderReachesTheReceiver`.
