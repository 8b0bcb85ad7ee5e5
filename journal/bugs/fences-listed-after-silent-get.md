# A fenced cluster served for a minute while its GETs hung

Found by a model-run check of [the listing of fences](fence-read-late-after-outage.md).

**Symptom.** GETs of the owner record hung, and listings answered. The source of `recover cluster` acknowledged writes for 52 s.

**Cause.** The leader granted leases once a GET was 2 s late, but listed the fences only once it had failed, after 60 s.

**Fix.** It lists them after those 2 s.

**Cost.** One more listing for each slow read of the record.

**Test.** `TestRemovedMajorityFindsFenceWhileGetsHang`.
