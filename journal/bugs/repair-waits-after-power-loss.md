# A voter that loses power in the joint configuration of a repair waits for the dead voter (open)

**Found by** a model's reading of [the rule for both sides](survey-confirms-one-side-of-joint.md), and shown in simulated time.

**How it shows.** Leader B replaces the dead voter E by D, and A loses power in the joint configuration. A, B and D are up, but the range serves nothing until E returns or an operator runs `node confirm-disk`. Nothing is lost.

**Why the witnesses of the new side do not suffice.** Every commit in the joint configuration reaches one of them, but E need not have applied that configuration. Take a second execution, in which E is only cut off from B and D:

1. A and E store the joint entry, and only B and D learn of its commit.
2. A elects E in the old configuration. They commit a write together with that entry, and E acknowledges it.
3. E fails, and A reboots from a copy made after step 1.

A, B and D then have the same disks as in a harmless execution. This is [the pair of executions of any two voters](majority-waits-after-power-loss.md), and the same wait applies before the joint configuration.

**Considered.** Confirming A if its own disk has applied the joint configuration. E's pre-vote can precede that, and its vote request and the response carry no commit index, so step 2 remains possible.

A new election rule, by which A refuses a candidate that has not applied the joint configuration, would exclude step 2 only for a disk whose own contents are trusted as a promise. That is a further kind of evidence about disks.
It would also help only between the commits of the joint and the final configuration, which is one round trip. During the copy, which is nearly all of a repair, the voters are A, B and E, and the wait is the deliberate `MajorityWaitsAfterPowerLoss`. So no safe fix exists within the present evidence.

**Test.** `TestKnownIssueRepairWaitsAfterPowerLoss` in internal/server/node.

**A second model's check** agrees. A replica uses a configuration only once it has applied it, so E can lead the old one in step 2. The second execution needs one restored disk and one absent node, which the fault model allows together. Any rule that serves here also serves two of three after a power loss.
