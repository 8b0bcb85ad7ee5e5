# Ranges refuse writes without both the system range and the bucket (open)

Found by a model-run check of the known bugs. `bc0087f` served here, and let removed nodes serve too.

**Symptom.** With the bucket and the system range's majority down, ranges that have a majority refuse writes after 15 s.

**Cause.** [Leases](../fence-lease.md) come only from those two.

**No source of leases fixes it.** Let S be a majority of the system range, and R the other nodes. Execution A: S and the bucket are down.
Execution B: R is cut off from S and the bucket, and an operator runs `recover range` on S, which removes R and replaces its ranges. R receives the same messages and errors in both.
So any rule that gives R a lease in A gives it one in B, where it serves stale values and loses writes. A demands service (writes continue in an outage), and B forbids it (linearizability, and the fence).
S cannot refuse in B, since it sees the same as when R is destroyed, and a recovery must then succeed.

| Source | Why it fails |
|---|---|
| A majority of all nodes | R can be one: four of seven. |
| All replicas of the range | They can all be in R; the range is then rebuilt from a recovery point. |
| One voter of the system range | R can hold a minority of them. |
| A long lease, issued in advance | Every recovery must wait as long, and an outage can last longer. |

Each would extend [the one case in which removed nodes serve](removed-majority-without-bucket.md) to recoveries that are safe today. The refusal is retryable and loses nothing, so it stays.

**Test.** `TestKnownIssueWritesNeedSystemRangeOrBucket` is expected to fail.
