# Claim renewals took the requests that leases needed

**Symptom.** Without the system range, on a bucket that admits 5 requests a second and fails half of them, a node lost its lease (`TestImpairedBucketGrantsLeasesWithoutSystemRange`).

**Cause.** The new claim renewals share that bucket. Each failed HEAD also repeated the PUT before it.

| Code | Varied schedules of one minute in which a lease lapsed |
|---|---|
| 0.3, which renews no claims | 0 of 60 |
| Before the change | 3 of 60 |
| No claim after a failed lease renewal | 2 of 60 |
| The lease's timeout doubles sooner | 9 of 60 |
| Jitter in the retries | 8 of 100 |
| **The HEAD is repeated by itself** | 1 of 100 |
| The same, and a failed claim waits for the lease | 2 of 100 |

**Open.** The samples are too small to rank the better variants, and none shows the rate of 0.3. A lapse refuses requests and loses nothing, but an unrelated change can fail that test again.
