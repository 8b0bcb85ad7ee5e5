# A deleted object that was still listed escaped the check of a large point

**Symptom.** With over 50,000 references, a recovery printed `recovered`, and reads of one object's keys then failed.

**Cause.** The [check](recovery-ignores-missing-object.md) confirmed only the first 200 objects of each of 256 listings by a HEAD.

**Fix.** `recover span` and `recover range` use no listing, since they discard replicas. `recover cluster` keeps it for the check before any change, and sends all HEADs once the cluster serves, before it reports success.

| Option for `recover cluster` | Verdict |
|---|---|
| All HEADs first | Six million take 18 minutes at S3's 5,500 a second, and the cluster must serve within 5. |
| A random or larger sample | It misses one stale entry among millions almost always. |
| Advise `tierkv verify` | The command would still report a success that it has not checked. |
| All HEADs while the cluster serves | Chosen. The cluster was empty and has adopted the earlier points, so a late result destroys nothing. |

**Cost, by calculation.** At 128 concurrent requests of 30 ms, about 4 minutes per million objects.

**Test.** `TestLargePointReportsListedDeletedObjectOutsideSample` in internal/operations/recovery.
