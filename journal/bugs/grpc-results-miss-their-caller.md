# The results of a gRPC batch did not reach its caller

**Found by** a model-run test with the Python client on real processes.

**How it showed.** In a bucket outage, a batch had one cold key and 1,000 hot ones.

1. With a round trip of 120 ms, or 16 MiB of values at 400 Mbit/s, the whole call ended with `DEADLINE_EXCEEDED`.
2. With a timeout of 60 s and a SIGTERM, the node exited and reset the connection. 1,000 puts were stored, and none acknowledged.

**Cause.** A call ended at most 100 ms before its deadline, and a stop did not end it at all.

**Fix.** The margin is a tenth of the timeout, up to 2 s. A stop ends the calls that still wait after 10 s, and gives their responses 2 s.

**Cost.** A call with a timeout of 20 s or more waits 1.9 s less for an unavailable key.

**Tests.** `TestCallEndsEarlyEnoughForSlowLink`, `TestDrainEndsWaitingCall`.
