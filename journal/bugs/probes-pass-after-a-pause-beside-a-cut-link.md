# All probes passed after a pause beside a cut link

Found by a model-run check of the fixes of the control plane.

**Symptom.** The link between two of three nodes was cut, and the third was paused for 8 s. When it resumed, all probes passed for 0.9 s, although stopping it failed every write.

**Cause.** The pause made the system range unavailable. A failed report ended the weakest node's obstacle, which returned only with the next verdict.

**Fix.** The node remembers which peers were unreachable at the verdict. A failed report ends the obstacle only once none of them is.

**Rejected.** Restoring the obstacle at the next successful report would leave a window until that report.

**Cost.** During an outage of the system range, the node that was weakest fails its probe for as long as such a peer is unreachable, even if that peer has stopped. An obstacle for lag or a full disk still ends with a failed report.

**Test.** `TestSomeProbeFailsAfterAPauseBesideACutLink`.
