# A Redis loader that closes its output during a stall gets errors

Found by a model-run check of the [detection of timeouts](redis-retry-overwrites-newer-value.md), as a regression. Open.

**Symptom.** A client sent 10 `SET`s to a paused node over 1 s, closed its output and read. None was answered with `+OK`; the last release answered all 10.

**Cause.** A FIN after 500 ms without a reply counts as a timeout. `shutdown` and `close` send the same FIN.

**Rejected, without an implementation.** Only output tells the two apart, since a closed socket answers it with a reset. No byte of a reply is known before its write runs. Urgent data would be acknowledged by a TCP proxy whose client has closed, so late writes could again overwrite newer values.

**Considered again.**
- The segments of this loader equal those of a [client that keeps sending until it times out](redis-timeout-hidden-by-later-input.md). Any rule on input alone that runs the first also runs the second's late writes.
- Sending the first byte of `+OK` early, and waiting for its acknowledgement: a proxy acknowledges that too, and a write that then fails could only close the connection.
- Refusing one write, and taking the absence of a reset for an open socket: a proxy's write to its closed client succeeds, and it notices the reset only at its next write. In an experiment on loopback, one ordinary or urgent byte told `close` from `shutdown` on a direct connection. Through a proxy that forwards half-closes, both left the socket in `CLOSE_WAIT` after 600 ms.
- Running the write only if its key is unchanged since the command arrived would be right for both kinds of client. But keys have no write time, and deletions leave none, so it needs new stored state on the path of every put.

The refused writes have no effect and get an error, whereas a late write silently overwrites a newer value.

**A second model's check** agrees. The probe that works on a direct connection cannot be limited to those, since a node cannot tell whether its peer is a proxy. A RESP3 push or attribute would be a legal probe before the reply, but a proxy acknowledges it like any other byte.

**Test.** `TestKnownIssueLateHalfCloseCountsAsTimeout` is expected to fail.
