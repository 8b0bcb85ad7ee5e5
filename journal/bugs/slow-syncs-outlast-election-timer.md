# Syncs above a second made elections repeat for a minute

**Found by** a model-run check of the core, on real processes with slow disks.

**How it showed.** With syncs of 1.6 s on all nodes, the ranges of a killed leader served no write for 22 to 90 s. With one slow node of three and another dead, some never did.

**Cause.** The [earlier fix](slow-syncs-repeat-elections.md) allowed at most 3 s for four syncs, and only for those of the local disk. The timer fired during the vote, and the new campaign discarded it.
A transfer needs four syncs of its receiver but got 500 ms, after which a healthy leader stepped down. Balancing thus kept starting elections.

**Fix.** Both timeouts add four syncs of the voters that they need, at the latency that heartbeats already carry. The stall timeout bounds each sync instead of their sum.
The latency is read at each tick, so a wait follows a disk that changes during it. A healthy leader cancels a transfer whose receiver never got the whole log.
It still steps down after it has sent `MessageTimeoutNow`, since new entries would make the receiver lose that election.

**Failed attempt.** With the timeouts alone, balancing moved leaders back and forth: its calls end after 3 s, and each transfer stopped a range for over 10 s. A leader now refuses a transfer for balance if one sync of the receiver takes the whole transfer timeout.

**Not changed.** The 1.7 s for which a damaged replica leads. With syncs of up to 1.9 s, its log still reached the others in a simulated cluster.

**Result.** The longest gap in the same runs is 15 s with three or five nodes, of which a put takes 4 s.

**Cost.** After a stall, a failed vote that needs the same node is repeated up to 12 s later, not 3 s, until that node has made [some fast syncs](passing-stall-counts-as-slow-disk.md). Leader counts stay uneven while disks are slow, and the refusals count as failed placement operations.
The first campaign is as early as before. No format changes.

**Tests.** In internal/replication/multiraft: `TestFailoverWithSlowSyncsTakesOneTerm`, `TestElectionWaitsForSlowVoterIfFastOneIsSilent`, `TestTransferWaitsForSyncsOfTransferee`, `TestLeaderKeepsTermIfTransfereeNeverGetsWholeLog` and `TestOptionalTransferIsRefusedWithSlowSyncs`.
