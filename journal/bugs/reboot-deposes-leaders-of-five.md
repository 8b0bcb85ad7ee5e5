# Every reboot of one of five voters deposed its ranges' leaders

**Found by** a model-run check of the floors, on real processes. It was a regression of the fix in [leader-counts-earlier-boot.md](leader-counts-earlier-boot.md).

**How it showed.** A node returned without its `/dev/shm`, after SIGTERM and with all four peers up. With 500 ranges, the worst latency rose from 25 ms to 800 ms. With syncs of 200 ms, ranges had no leader for 10 s, and writes failed.

**Cause.** The third answer gave an unknown floor in the next term, which the replica entered at once. The fourth answer came milliseconds later, but a term cannot be lowered.

**Fix.** An answer that would force an election waits up to 2 s for further answers, or for other evidence that confirms the disk. Its sender confirms no replica meanwhile.
The rule for floors is unchanged, and the wait is equivalent to a slow network, so it adds no way to lose data.

**Rejected.** Deferring the term inside the replica: it would have a floor whose term is not in force, and every path to a vote would need a check.

**Cost.** While another voter is absent, a rebooted node of five takes part up to 2 s later, in all its ranges. A fourth answer that is later than that still costs one election.

**Test.** `TestRebootedVoterOfFiveCausesNoElection` in internal/server/node.
