# A system majority that returned just before the fence lost its writes

**Symptom.** Out of the survivor's reach, the lost majority resumed, reconnected or restarted shortly before `recover range` stored its fence. It acknowledged writes, and the command succeeded.

**Cause.** A lease rested on a read of the owner record, which the command cannot observe. Its last check and its fence were separate requests, seconds apart.

**Fix.** A node acknowledges a write only within 30 s of a put that the command observes for 57 s.

- An owner's leases rest on replacing the token. A read suffices only if that put fails or is late, which is an outage.
- While no token is stored, after a restart or without a system leader, a node that may acknowledge writes renews its claim every 10 s, and then looks for an announcement.
- Before any survivor gets the rebuilt state, the command stores the takeover's announcement, compares the claims, and replaces the watched version of the record by a conditional put.

| Option | Result |
|---|---|
| Only the first rule, and the conditional put | By reasoning, misses a restart, which serves for 6 s before its first token, and a reconnection, whose nodes hold leases from the bucket. |
| Every lease replaces the owner record | Not built: survivors with healthy ranges would keep the record changing. |
| A new, revocable fence | Not needed: the announcement is one, and a restarted node of 0.3 obeys it. |
| Fence in the bucket after the survivors | Not built: after a refusal, the survivors would retire the nodes that hold the writes. |
| Refuse at every conflict of the put | A delayed put of the dead leader would fail the command. A leader now skips two sequence numbers after a gap of 10 s, so the two direct successors of the watched token are known to be old. |

**Wrong guesses.** `PutVerified` cannot store the announcement, since it waits for a lost node's confirmation. Tolerating one successor of the token failed `TestLateRecordOfLostLeaderDoesNotStopSurvivor`.

**Cost.** Without a system leader, four requests per 10 s on each node that leads a range. The command refuses while a lost node still leads one.

**Not covered.** Lost nodes of 0.3 that resume or reconnect; a surviving system leader of 0.3; nodes whose puts fail; and a [deleted owner record](majority-returns-without-owner-record.md).

**Tests.** `TestRecoveryKeepsWritesOfMajorityThatReturnsBeforeFence` and the others in internal/operations/recovery/returning_majority_test.go.

## With a surviving system range

That recovery first watched nothing, so on real processes it removed a user range's majority that was serving behind a partition, and lost its write. A watch of 15 s, half a write lease, still lost a majority that returned after it.

**Wrong guess.** An announcement seemed useless, since the surviving leader ends each with its next token. But that leader also commits the exclusion, and every later token lists the lost nodes. It only has to issue no token in between.

**Fix.** The command watches the claims for 31 s, and sends its first observation with the exclusion. The leader stores a token and suspends renewals. It stores the announcements, compares the claims and the lost nodes' last lease requests with that observation, commits, and resumes. A refusal needs no cleanup, since the next token ends the announcements.

- Each token since the observation is announced, up to 61, since a node checks the one that it read before it put its claim.
- A node that finds itself listed as lost renews no claim. Otherwise it would get a write lease from the token that ends the announcement, while its lease from the bucket lasts.
- A lost node that briefly reaches the leader gets a write lease without a claim. The record's `LastLeases` shows that.

Checking after the fence saves nothing, since the fence retires the nodes that hold the writes.

Cycles during the watch can drop the surveyed recovery point, which failed the command before any change (simulator seed 785317594). It now reads the system state again.

**Cost.** The watch, and about 20 objects of 1 byte.

A failover of the system leader, and nodes of 0.3, needed [another fix](recovery-overlooks-running-node.md).

**Tests.** internal/operations/recovery/user_majority_test.go.
