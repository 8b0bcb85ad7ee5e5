# A put of 4 MiB ended as unknown on a link of 10 Mbit/s

Found by a model-run check of the clients.

**Symptom.** The value needs 3.4 s on that link, but the client sent 18 MiB in 16 s and then reported an unknown outcome. Later builds passed the check only narrowly, with the same traffic.

**Cause.** A node sent heartbeats only for requests that had arrived completely. After 500 ms the router took it for stalled, and sent the value to other nodes over the same link until the stamp had expired.

**Fix.** An empty frame precedes each frame of 128 KiB or more, and the node sends heartbeats while bytes of the next one [keep arriving](stall-inside-announced-frame.md). An attempt also gets one more second for each MiB of its request. Earlier nodes ignore the empty frame.

**Rejected.** A stall timeout that grows with the bytes in flight would delay every failover under a load of large values.

**Limit.** Below about 4 Mbit/s, 4 MiB outlast the attempt and are sent again. A large response still hides the heartbeats behind it, so a read on such a link is repeated with longer timeouts until it succeeds.

**Cost.** One empty frame for each large one.

**Test.** `TestLargePutCrossesSlowLinkOnce`.
