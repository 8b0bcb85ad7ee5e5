# One split failed a `Writer`'s whole backlog on a slow link (fixed)

**Found by** a model-run test of a default `Writer` on a link of 20 Mbit/s. After a split nothing was acknowledged for 25 s, and then 128,001 writes failed. A merge did the same.

**Cause.** A write gets its range ID when it is queued. The client knew the new route after the first redirect, but sent all 128 MiB with the old ID. Each refused write went to the end of the queue, and a redirect renews no deadline.

**Fix.** After a redirect, a connection with a backlog looks up the route of each request again just before sending it. The request keeps its position, or moves to the connection of its new leader.

**Cost.** One lookup for each request, from a redirect until the connection's queues are empty. A connection without a backlog does none.

**Test.** `TestBacklogFollowsSplit`.
