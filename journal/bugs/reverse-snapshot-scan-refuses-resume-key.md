# A reverse scan of a snapshot failed on its own resume key

Found by a model-run test on real processes.

**Symptom.** If a key equalled the snapshot's prefix and a page ended at it, a reverse scan by gRPC or Python raised an invalid argument after the last row.

**Cause.** The page had that key as its resume key, and the next request's span lay outside the snapshot.

**Fix.** Such a page has no resume key.

**Test.** `test_reverse_scan_ends_at_the_key_that_equals_the_prefix`.
