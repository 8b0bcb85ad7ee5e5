# A void claim stopped a moved node whose bucket failed

**Found by** the simulator, in one seed. Release 0.5 has the same code.

**How it showed.** An identical copy had stored a claim, which the original's later leases made void. That node was then moved, and its path to the bucket kept failing. It wrote `STALE_COPY` and exited. No data was lost.

**Cause.** The listing of its claims succeeded, and the read of the owner record failed. Without the record, the claim counted as valid.

**Fix.** A failed read now counts as a failed listing, and both are repeated. That allows no new execution, since the listing could have failed instead.

**Test.** `TestVoidClaimStopsNoMovedNodeWhileOwnerRecordIsUnreadable`.
