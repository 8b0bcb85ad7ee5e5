# A feed read that did not follow waited silently through a bucket outage

**Found by** a model-run test of a utility's billing work.

**How it showed.** `feed read` printed nothing for all 241 s of an outage. Python yielded empty batches for as long.

**Cause.** The consumer that all interfaces share repeated failed calls without a limit, and dropped their errors.

**Fix.** Without following, it fails once it has waited 30 s in which no range answered, and names the last failure. Time that its caller spends elsewhere does not count. `feed read --timeout` waits that long instead. gRPC uses `DEADLINE_EXCEEDED`, since clients continue on another node after `UNAVAILABLE`.

**Test.** `TestReadWithoutFollowReportsBucketOutage`.

**Cost.** A job that relied on the wait must read again; a Go reader stays usable. The Python package of 0.4 reconnects, and so still waits.
