# `status` did not show hot tables that differ from the bucket

**Found by** a model's reading of [the comparison after an upgrade](increment-omits-backfilled-tables.md).

**How it showed.** A replica that had found a gap from 0.4 in its hot tables logged an error, and `status` had no problem. Only `verify` told the operator that 0.4 may have served wrong values there.

**Cause.** A node reported the replicas that await their comparison, and not those that had failed it.

**Fix.** It counts those too, and `status` has the warning `hot_copies_differ` until they have evicted the tables. Health stays `ok`, since reads skip them.

**Cost.** None.

**Test.** `TestStatusReportsDifferingHotCopiesUntilTheirEviction`.
