# A Redis write overwrote a newer value after its client had given up (L65)

**Found by** a model-run test on real processes.

**How it showed.** The links of the client's node stalled, and an acknowledged newer value was overwritten or deleted:

1. One `SET` timed out, and took effect 16 s after it was sent. The manual allows 10 s.
2. `DELPREFIX` got `-UNKNOWN`, the next `SET` on that connection got `+OK`, and the deletion then removed it.
3. A client closed after 2 s with 20 MB of unsent input, and the node's retry took effect after 5 s.

**Cause.** A forwarded write had no deadline. The leader compared only its stamp with the deduplication horizon, which is 10 s behind the range's last write, and each attempt without doubt gets a new stamp.
The session forgot its unknown keys at its next read. In the third case the client's FIN waited behind input that the node did not read.

**Fix.**

- A node's router sends each write's deadline, in the receiving node's logical clock, and the leader refuses the write from then on, after its last wait before the log. The router's estimate of that clock is never ahead, so no clocks need to agree, and an error only causes a retry.
  This covers gRPC too. It is negotiated in the handshake, so it works as soon as both nodes run 0.5.
- An outcome can become unknown before its deadline, so the session keeps such keys and spans until then.
- After 100 ms without a result, the session reads its input into the backlog, which lets the closure arrive.

**Rejected.**

- Refusing every attempt whose stamp is 10 s old: it needs no field, but a live client could no longer resolve a write in doubt after a longer outage.
- Ending the retries whenever input is unread: every long pipeline would fail at each failover.

**What no fix covers.** An attempt that is on its way when the client closes can still take effect within its 10 s, as can one behind a cut link. The node has no event for either, and sees the same as with a client that waits.
The 10 s count from the node's reading of the command. A model-run test delayed a `SET` and its FIN by 15 s on the client's link, and it overwrote a newer value, which disproved api.md's "but not later". No node can detect that delay; `IFNEWER` is the remedy.

**Cost.** 10 bytes in a frame between nodes wherever the deadline changes. Go clients send none. A client that closes only its output counts as timed out if its input takes over 500 ms to read ahead during a stall.

`TestForwardedWriteEndsWithRevocation` ended its write by a deadline, which now refuses it in any case. It cancels the write instead.

**Tests.** `TestLeaderRefusesForwardedWriteAfterItsDeadline`, `TestUnknownWriteRefusesItsKeyUntilItsDeadline`, `TestClosureBehindUnsentInputEndsRetries`.
