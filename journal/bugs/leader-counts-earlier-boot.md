# One rolled-back disk of five lost an acknowledged write

**Found by** a model-run check of the floors, on real processes.

**How it showed.** A leader sent a write to one follower and was paused. That follower rebooted on a copy from before the write, took a floor from the three others, and elected a leader with two of them.
The old leader resumed, reached the third, and committed with the acknowledgement of the earlier boot. The client got `OK`, and every later read the old value.

**Cause.** Three of four answers meet every majority that is already complete, but a witness can complete one after its answer. The two majorities then share only the node that forgot.
A vote that the earlier boot gave to the absent node has the same effect. With three replicas, both other voters must answer, and the one that holds the acknowledgement retires the node.

**Fix.** A floor is known only from the answers of all other voters, and is their longest log. Until then it is unknown, in the term after the answers', so the replica waits for an election without its vote.
Three other voters can hold that election, so four of five still serve. The replica asks the voters for their leader, which makes an idle one step down.
One more term suffices only if no candidate is further ahead. So a voter now enters the term of a pre-vote's sender, and syncs before it grants one.

**Rejected.** Boot numbers of all peers in each frame: a new protocol, whose records would need a sync before each answer. Accepting three answers if the leader's is among them: the absent voter may be a candidate.

**Cost.** A reboot of one of five voters causes one election in each of its ranges if another voter is absent. The range then waits if a further one fails before that election. A granted pre-vote waits for pending syncs.

**Tests.** `TestAcknowledgementOfRolledBackBootCommitsNoLostWrite` and `TestRebootedVoterOfIdleRangeVotesAgainWithoutFifthVoter` in internal/server/node; `TestPreVoteRaisesTermToThatOfItsSender` in internal/replication/replica.
Two cases in internal/replication/votebound/bound_test.go expected the unsafe floor, and now expect the stricter one.
