# A restored voter got a known floor although the source of a move still led

**Found by** a model-run check of the floors, on real processes behind proxies. `6dae8d5` has it too.

**How it showed.** Only A learned that the end of a joint configuration was committed. The source B won an election, R stored a put, and B paused. R rebooted from a copy, got a known floor from A and the target D, and elected A. B resumed and acknowledged the put with D and R's earlier boot. The put was lost.

**Cause.** B was a learner in the newest answer, and a learner was awaited only if a log held its promotion.

**Fix.** A learner that was a voter is awaited too. It is recognized by a voter with the same or a higher replica ID in the local descriptor or in any answer.

**Cost.** If the source is absent between its demotion and its removal, a reboot takes 2 s longer and causes one more election. The floor is unknown only if the source [may have been elected](dead-learner-blocks-all-voters.md).

**Not covered.** A change to fewer voters demotes the highest ID, all witnesses have applied that, and the copy predates that member's promotion. See [the later attempt](demoted-voter-has-highest-id.md).

**Test.** `TestFloorNeedsAnswerOfDemotedVoter` in internal/replication/multiraft fails without the fix. The rerun on real processes kept the put.
