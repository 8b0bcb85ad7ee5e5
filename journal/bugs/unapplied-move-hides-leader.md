# A restored voter got a known floor although no answer named the leader

**Found by** a model's reading of the case that [absent-target-of-move-leads.md](absent-target-of-move-leads.md) left open, and shown in simulated time only.

**How it showed.** The disk of leader R was copied, and R then moved its own replica to D. A missed the move. B stored it, but applied nothing, because the flush of an earlier split stalled.
R handed over to D. A and B crashed before they had saved R's later position. R acknowledged a put, and rebooted from the copy while D was paused.
Neither R's disk nor the answers of A and B named D. D resumed, committed the put with A and R's earlier boot, and crashed. B finished its flush, R elected it, and a get returned the old value.

**Cause.** A witness answers with its applied members after 1 s. B's answer did report a pending joint configuration, but that only made R await the known learners, and there were none.

**Fix.** No floor is sufficient while an answer's pending joint configuration is more than one version after the newest applied one. The floor is then unknown, as for any absent member that may lead.
The node requests that answer again, so the wait also ends when the witness has applied the change. A new member leads only after a joint entry's commit, so a witness has that entry.

**Wrong guess.** The first test had no crash of the witnesses. Each Raft frame carries its sender's position, so they retired R before any harm.

**Cost.** A reboot in that state takes 2 s longer and causes one more election. A leader applies each change before it proposes the next, so its answer or its intact disk rules the state out. No format changes.

**Tests.** `TestRollbackBeforeUnappliedMoveLosesNoWrite` in internal/server/node returns the old value without the fix. `TestFloorIsUnknownWhileNoAnswerHasMembersBeforeJoint` in internal/replication/votebound states the rule.
