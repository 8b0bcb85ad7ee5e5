# Probes passed while an idle node had a full disk

Found by a model-run check of the fixes of the control plane.

**Symptom.** Another process filled the disk of one node of three while no write arrived. All probes and `node wait-ready` passed, and after the next stop every write was refused.

**Cause.** Readiness noticed a full disk only through the lag that writes cause.

**Fix.** A voter at its disk limit is a candidate for the weakest node, whose probes fail, and its ranges do not count as fully replicated. This applies only while the other members form a majority.

**Rejected.** Failing every full node would empty a load balancer during an outage of the bucket, although reads work. Exempting nodes that free space left a gap of 20 s, for which that flag outlasts the last upload.

**Cost.** One node at its limit leaves a load balancer, and `wait-ready` waits for it.

**Test.** `TestIdleNodeWithFullDiskFailsItsProbe`.
