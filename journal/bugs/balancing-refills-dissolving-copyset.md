# Two placement rules undid each other's moves

Found by a model-run check of a utility's workload.

**Symptom.** After the first node of a third zone joined, an idle cluster moved several ranges a second back and forth for minutes.

**Cause.** That node was in too many copysets, so the Copysets rule emptied its smallest. The Counts rule preferred that same copyset for having room, and refilled it in the same plan. The moved ranges were then held, so it never became empty.

**Fix.** A copyset that is being dissolved is no target for balancing.

**Rejected.** Exempting a node that its zone forces into most ranges would leave its Raft peers unbounded.

**Cost.** None measured.

**Test.** `TestCountsDoNotRefillDissolvingCopyset`.
