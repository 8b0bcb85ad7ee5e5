# Copies took over after a short run of the old system majority

Found by a model-run check of [the claims](old-minority-serves-before-announcement.md).

**Symptom.** The old directories acknowledged a write and stopped 2 s later. Their copies took over, and returned the old value.

**Cause.** Only a lease from the bucket needed a claim. A leader granted leases at once, but replaced the token only after 6 s.

**Fix.** Until its cluster has stored a token, every restarted node stores a claim before its first lease, and then looks for an announcement. The grant names the token, so that costs two requests.
In an outage the node serves after 2 s, and stores the claim once the bucket answers.

**Rejected.** Replacing the token at once: a copy at the same location would displace its running original. A claim of the leader alone: a move of the other nodes would not see it.

**Wrong guess.** That claims are harmless. A copy at the same location stores them too, and they would have [stopped the original's next move](moved-node-ignores-claims.md).
So the owner record has each node's last lease, and a later lease of a directory that lacks a claim voids it.
The simulator and `TestIsolatedCopyDeletesNothingAndStops` now allow a copy to store claims and markers.
`TestCopiesOfClusterStopAndLeaveOriginalIntact` starts its originals after the announcement, since their claims would stop the copies before the token that it tests.

**Cost.** One checkpoint record for each start. A PUT and a HEAD before the first lease after a restart of all nodes, or 2 s if only the leader reaches the bucket.
If all nodes stop within 6 s of such a restart and then move, the takeover needs all of them, or the deletion of a claim.

**Tests.** `TestShortRunOfOldMajorityStopsCopies`, `TestClaimsOfIdenticalCopyDoNotStopLaterMove`, `TestDeletingClaimOfAbsentNodeReleasesTakeover`.

**Independent check of the relaxed tests.** Against `f6a8410`, the simulator's check of a copy's writes and `TestIsolatedCopyDeletesNothingAndStops` differ only in the exemption of names with `/claim-` or `/copy-`. Deletions and all other puts fail them as before.
The test allows only one of the two kinds in each case. The simulator allows both, and does not check that they become void; `TestClaimsOfIdenticalCopyDoNotStopLaterMove` and `TestVoidCopyMarkersAllowLeasesFromBucket` do.
