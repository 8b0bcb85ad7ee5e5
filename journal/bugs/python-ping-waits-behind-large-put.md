# Python's keepalive ends a large call on a slow link (open)

**Found by** a model-run test through a proxy. A put of 4 MB ended as unknown after 6 s at 4 and 2 Mbit/s, and a get had no result in 60 s. Both passed at 10 Mbit/s.

**Cause,** by reading. The client detects a paused node by HTTP/2 pings with a timeout of 5 s, and a ping waits behind the data in the link's buffers.

**Not tried.** A longer timeout delays every failover by as much. Large calls could use a second channel with a timeout of their own, but a get's size is unknown in advance.

**Test.** `test_large_put_crosses_slow_link` in python/tests/test_known_issues.py.
