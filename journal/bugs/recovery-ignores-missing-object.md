# A recovery succeeded on a point that lacked an object

**Symptom.** On a lagging copy of the bucket, `recover cluster` and its dry run succeeded, reads then failed, and the cluster refused to adopt the earlier, complete point.
`recover span` replaced readable keys by such references, and `recover range` rebuilt a range with them. `restore` already checked its objects.

**Cause.** A recovery copies only manifests, and trusted that a kept point has its objects.

**Fix.** One node checks the size of each object first. The error names the newest complete point, and `--accept-missing-objects` keeps the references, so that their reads fail.
A missing part of the point becomes a reference to an object that never exists, since an empty manifest would make its keys absent.
`recover range` also asks each survivor which objects its choice of sources needs, since hot copies can replace some.

| Check of the six million objects of 400 TB | Verdict |
|---|---|
| One HEAD each | Exact, but 18 minutes at S3's 5,500 requests a second. |
| One listing | 6,000 pages in sequence, 3 minutes at 30 ms each. It can end early, or show a deleted object. |
| HEADs up to about 50,000 objects; above that, 256 concurrent listings and HEADs for the rest | Built first. A large point trusted a listing that showed a deleted object. |
| The same, with HEADs for 50,000 listed objects, and for all if one contradicts the listing | Chosen. The sample includes garbage, which such a server lists too. A few such objects among millions [escaped it](listed-deleted-object-escapes-sample.md). |

**Later correction.** `recover span` checked after it had set its pin, so its refusal exited with 4, "may have taken effect". The tests in simulated time see no exit code. Checking before the pin failed `TestPinnedPointSurvivesFullCollections`, since a cycle can drop the point meanwhile, so the error now says that the pin was released.

**Tests.** missing_objects_test.go and `TestLargePointDoesNotTrustListingOfDeletedObject` in internal/operations/recovery.
