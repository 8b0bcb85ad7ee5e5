# Connections that stale DNS led to the wrong host were never replaced (fixed)

**Symptom.** Three nodes restart on each other's IP addresses while DNS is stale for 10 s. No key was readable 90 s after DNS was right.

**Cause.** Only the receiver closed a misdirected peer connection, and only if all its frames were for other nodes. The heartbeats with which a node searches its join addresses reached their addressee by chance and reset that timer. The dialer never checked anything.

**Other cases of the same fault.**

| Case | Fix |
|---|---|
| A peer connection to any host that reads and discards, such as a proxy without a backend | The dialer replaces a connection whose heartbeats get no echo: after 1 s if the peer's heartbeats arrive, else after 3 s. |
| A router's connection to another cluster, or to a node that waits to join, repeated its handshake for ever | It is closed after 2 s, once nothing is in flight. |
| A name with several IP addresses always led to the first that accepts | A dial within 30 s of the last connection takes them in random order. |
| A silent first address used up the whole dial timeout of 1 s | The next address is dialed after 250 ms. |

**Options.** A handshake on the peer connection would verify the peer at once, but 0.3 treats any byte from the receiver as the end of the connection. The echo already is that proof and needs no new format.
A fixed rotation of addresses was rejected: an echo needs both directions, and two dialers that rotate in step may never be right together.

**Tests.** `redial_test.go` in internal/replication/peer, `dialer_test.go` in internal/platform/transport, `TestConnectionToNonMemberIsReplaced`.
