# The wait for RESP input memory ignored the server's timeout

Found by a model-run test under the race detector, on a busy machine.

**Symptom.** A server with a timeout of one minute refused a large command after 10 s, with "the node's memory for large commands is in use".

**Cause.** `reserveBuffer` waited for `DefaultTimeout` instead of the timeout that `Serve` was given. A node passes that default, so only tests differed.

**Fix.** The wait uses the server's timeout.

**Cost.** None.

**Test.** `TestInputWaitsForMemoryAsLongAsTheServersTimeout`.
