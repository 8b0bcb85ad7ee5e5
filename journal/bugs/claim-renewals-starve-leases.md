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

Those samples were too small to rank the variants. A trace of the requests then showed three more causes:

- One body that ended early, followed by errors, counted as a damaged record. The renewal spent its time on a listing and two backups.
- It paused for 500 ms after an attempt that had paused between its retries.
- The probes of the degradation monitor and the claims took the tokens as often as a lease that was about to expire.

| Code | Lapses at 4 requests a second | At 5 |
|---|---|---|
| The HEAD is repeated by itself | 39 of 250 | 6 of 300 |
| Only the last attempt's damage counts | 17 of 250 | |
| And no second pause | 17 of 300 | |
| And a claim yields to a due lease for up to 5 s | 18 of 400 | 14 of 1,200 |
| **And retries every 60 ms in the second half of a lease** | 1 of 400 | 1 of 1,200 |

Jitter made no difference. A claim that yields without a limit was better (4 of 300), but would never run on a bucket so slow that a lease is always due.

**Why it is safe.** A lease needs the same answers. A renewal that no longer reads the substitute fails, and the leader's check, for which damage must not look like an outage, is unchanged.

**Cost.** Without the system range and with a failing bucket, a node sends 16 instead of 4 GETs a second for at most 7.5 s. At 4 requests a second, a write after that minute took over 20 s in 5 of 400 schedules instead of 2 of 250.

**Limit.** A bucket that fails at random can fail every request of 10 s, so no rule excludes a lapse. It refuses requests and loses nothing.

A later sample of 1,442 schedules had no lapse, so there was none to trace. The test's schedule is fixed for a given commit.

**Test.** `TestOneShortBodyCostsLeaseRenewalNoSubstitute`. The rates come from the case `errors` of the first test, with consecutive seeds from 0.
