# Two rolled-back disks of five lost acknowledged writes

**Found by** a model-run check of the floors, on real processes.

**How it showed.** With two of five nodes lagging, two others rebooted on copies from just before five writes. The third holder was away or behind a slow link. Reads gave the old values.

**Cause.** Any three of the four other voters gave a floor. That meets every majority only if none of the three was rolled back too, and here each restored disk counted the other.

**Fix.** An answer says whether the replica is complete: it has data, is confirmed and has reached its own floor. As many incomplete witnesses as a minority has beside the node itself do not count.
With five replicas, a floor thus needs all four answers or three complete ones. Until then the floor is the unknown position, which a later answer, a leader or an operator ends.
That floor also raises the term. Otherwise a paused leader, whose successor only the absent node remembers, could commit with the two restored disks. Three replicas are unaffected.

**Why one promise had to yield.** The four running nodes hold the same bytes as after a power loss of two of them at the instant of the copies.
The docs promised both that a rolled-back minority causes no wrong answer, and that four of five always serve. The data comes first, as it does for two of three.

**Rejected.** Withholding the confirmation itself: answers would have to be fetched again whenever a witness becomes complete, and the wait stored for the next crash. Floors have both.
Passing a witness's own floor on: an unknown position would spread to nodes that have enough answers.

**Cost.** If two or more of four returning voters lost power, the range waits for the fifth or for `node confirm-disk`. After a power loss of all five, it can wait for a longest log that answered and failed again.
When two voters of a working range reboot together, it can hold one more election. One field in the answer; no stored format changes.

**Tests.** `TestRollbackOfTwoOfFiveDisksLosesNoWrite` and `TestFourOfFiveServeAfterOnePowerLossOrConfirmation` in internal/server/node; `TestFloorOfFiveReplicasAllowsForSecondRollback` in internal/replication/multiraft.
