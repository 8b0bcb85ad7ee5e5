# Cold reads used up the file descriptors

Found by a model-run check of the limits.

**Symptom.** With `ulimit -n` 1024 and a slow bucket, a node exited with "too many open files" in its WAL.

**Cause.** The bucket client opened up to 512 connections, whatever the limit.

**Fix.** Its window is at most 1/16 of the limit, divided by the number of endpoints. A cap in the HTTP transport was rejected, since lease renewals would queue behind reads.

**Cost.** Fewer concurrent cold reads below a limit of 8,192 for each endpoint.

**Test.** `TestRequestsInFlightStayWithinMaxRequestCount`.
