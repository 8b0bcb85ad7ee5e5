# A node that stalled repeatedly kept its leaderships (fixed)

**Symptom.** A node is paused for 2 s in every 6 s. Its ranges stopped for each whole pause, and health was `ok`.

**Cause.** Two detectors left a gap. The first pause extends the peers' suspicion timeout to 3 s, so later ones cause no failover. The degradation monitor counts a pause as four samples, which stays below its 15%.
A disk that stalls for less than 3 s (one sample a stall) and short outages of all links fell into the same gap.

**Fix.** For each of the three, a second stall of 400 ms within 35 s raises the node's reported delay to the length of the stalls. That interval exceeds the 30 s of the extension, so each stall causes a failover or a finding.
A pause in which the process used little CPU time also overrides the exemption for a node with more requests than its peers.

| Option | Verdict |
|---|---|
| Count a pause in full | Rejected. One pause would move all leaders, and 1 s in 10 s would still pass. |
| No extension of the timeout | Rejected. [Large clusters need it](../scale-out.md), and placement would return the leaders before each pause. |
| A new cause in the heartbeat | Not needed, and 0.3 could not name it. |

**What remains.** The second stall of a series still stops the node's ranges for its length, at most 3 s.

**Tests.** `stalls_test.go` in internal/replication/degradation.
