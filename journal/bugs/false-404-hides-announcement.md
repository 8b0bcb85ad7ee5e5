# One false 404 hid the owner record or a takeover's announcement

Found by reading the requests that bypass `objstore.Client`.

**Cause.** Amazon S3 returns false 404s for new objects after versioning is enabled. `directSource` believed the first. An absent record skips the node's claim, and an absent announcement lets it keep a write lease during a takeover.

**Fix.** A read of a record confirms an absence as the client does. The announcement is looked up with a listing, on whose consistency claims and fences rely already.

**Rejected.** Six HEADs for the announcement: its absence is the usual result, so every lease from the bucket would take six round trips more, and rarely succeed on a failing bucket.

`peer` needs no change: it reads only listed objects, and retries a 404.

**Test.** `TestFalseAbsenceHidesNeitherRecordNorAnnouncement`.
