# Creating a cluster, and finding its nodes

## One cluster per join list

Two `init` commands on nodes with one `--join` list made two clusters, and both granted the same lock. `init` asked the join addresses for a cluster and took
silence for a no, and two simultaneous commands each found none.

| Option | Outcome |
|---|---|
| Durable promises from a majority of the list | Rejected. Two wiped nodes of three are a majority that knows nothing, and so are nodes that were added with a longer list. |
| Only the first join address may create | Rejected. It stops simultaneous commands, but not a repeated one on that node after a wipe. |
| A conditional PUT in the bucket | Rejected. Clusters may share a bucket, and a wrong bucket is empty. |
| Announce in memory, then require an answer from every address | Chosen. Nothing is stored, so an interrupted `init` leaves nothing to clear. |

The cost is that `init` no longer works before the rest of the list has started. The local cluster relied on that to number its nodes by port; its first node now
names only itself in its first run. A node outside the list would pass the check twice, since two such nodes never ask each other, so it is refused.
Of simultaneous attempts only the one with the lowest cluster ID is repeated. The simulator requires that exactly one of up to three succeeds.

## An address that is in use

A join at a member's address marked that member as replaced, though it ran. Refusing the join while the member reports would decide on silence again, and replace a paused member.
Instead the system leader calls the address and requires the joining process's own token. The log entry is unchanged.

On real processes the refusal was not logged within 12 s: a node's router serves its own address locally, so the newcomer may never reach a leader at that address.
After a failed attempt it now dials its address with a separate router, and exits if a member answers.

## A cluster at new addresses

Heartbeats to the join addresses find only the peers that are in that list. With nine nodes and three join addresses outside the system range, the system range never regained a leader.
Nodes that cannot reach it now exchange the addresses that nodes gave as their own. Hints expire by rounds and not by a clock, and apply only while the system range is unreachable.
The exchange never dials an address from the stored state, which in a copied cluster belongs to the original.

## Fewer replicas right after a failure

With two of five nodes paused and `replicas` set to 3, some ranges entered a joint configuration that needed a paused node, because an idle range's match indexes stay complete.
The leader now appends an empty entry and waits for the new voters. A majority alone would still drop a working replica and keep a paused one, so a change to fewer voters refuses that too.
Moves of equal size need only a majority, since writes are held during the wait.

## Planted bugs

| Bug | Seeds until found |
|---|---|
| `init` ignores an address that does not answer | 26 |
| `init` does not announce its attempt | 1 |
| A join at any address | 19 |
| A wiped node passes its probe before the repair | 26 |
