# Python's keepalive ended a large call on a slow link

**Found by** a model-run test through a proxy. A put of 4 MB ended as unknown after 6 s at 4 and 2 Mbit/s, and a get had no result in 60 s. Both passed at 10 Mbit/s.

**Cause.** The client detects a paused node by HTTP/2 pings with a timeout of 5 s, and a ping waits behind the data in the link's buffers.

**Fix.** Requests from 512 KiB use a second connection, whose pings have 60 s. A response's size is unknown in advance, so a read or feed moves there after a ping has timed out.
The first connection still selects the endpoints, and its failure discards the second, which could stay with a paused node behind a load balancer.
gRPC 1.78 applies the shorter `keepalive_timeout_ms` only to TCP's acknowledgements. If a release applies it to pings, the test fails.

**A wrong first version** left a discarded channel to reference counting. A traceback kept it, so gRPC did not stop before a fork. An endpoint now closes all channels that still exist.

**Rejected.** A longer timeout for all calls delays every failover. Cancelling a call when the first connection fails needs a thread, which cannot start at exit.

**Limits.** A link that buffers 5 s of smaller writes (`test_smaller_put_crosses_slower_link`), or 60 s of any data, still ends them. A lower threshold would delay the failover of ordinary batches.

**Cost.** A second connection for each node that gets large requests. A large write to a node that has just paused ends as unknown at its attempt's deadline, 15 s by default, instead of after 6 s. A large read on a slow link first loses 6 s.

**Tests.** `test_large_messages_cross_slow_link` and `test_close_ends_a_replaced_bulk_channel` in python/tests/test_slow_link.py.

A second test found that a feed with several endpoints never passed a large value. The next attempt took another endpoint's ordinary channel, and that stream's first response, a mere cursor, reset the choice. Only changes reset it now, so the feed passes after one failure on each endpoint. One flag for all endpoints was faster, but kept a feed on the second connection after a failover, where the next paused node cost 60 s instead of 6. The test's client has all endpoints.
