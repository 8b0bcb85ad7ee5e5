# One failed report made the probe of a full or lagging node pass

Found by a model's reading of the control plane.

**Symptom.** A node whose probe failed for its lag or full disk passed after one failed report, as in a change of the system leader. A rolling restart could then stop a peer that its ranges needed.

**Cause.** A failed report ended the verdict, so that an outage of the system range keeps no recovered node out of service. Only a cut link was exempt.

**Fix.** The verdict outlasts six failed reports, and any number while the disk stays at its limit.

**Limit.** A node cannot measure its own lag, so that verdict still ends in a longer outage of the system range. `wait-ready` fails throughout.

**Cost.** One node that recovers during such an outage returns to a load balancer that much later.

**Test.** `TestVerdictOutlastsFailedReports`.
