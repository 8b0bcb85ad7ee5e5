# Recovery from the bucket

## Problem

In `bc0087f` the manifests existed only on the nodes. With all disks wiped the bucket was useless, a lost majority could not be rebuilt and stopped all collection,
and a wrong range deletion was final. The only remedy copied every object from a backup.

## Recovery points

A cycle already reads each range's state at its `AdvanceGCEpoch` entry, so the leader encodes its manifest there and the collector only concatenates the bytes.
At 400 TB (6,048,000 references) a point is 15 objects and 258 MB. In a recovery each leader reads its own extent; the node sent 1.9 MB and received 5.2 MB.

- **Which objects the points name.** Reading 24 whole points would take 6 GB a cycle. Each point has a list of 8-byte fingerprints instead, 48 MB. One merged list would be
  a single GET, but its loss would affect all points. Not built.
- **Concurrent cycles** were harmless before. With points, each of two can delete what the other's point names. A point is now accepted only in its own epoch, and only
  a cycle whose point was accepted deletes.
- **A pin alone is not enough.** A cycle can walk a range before the recovery commits there, and drop the point after the pin is released. A released point therefore
  stays for one more epoch, and a range refuses the command after that, exactly as for a new object.
- **Listing by the presence of summaries** offered points whose parts were already deleted (2 simulator seeds). The newest summary now names the points that its cycle keeps.
- **A silent range.** The first plan kept every object newer than its last answer. That frees almost nothing elsewhere, and misses old objects that `recover span` has
  brought back. The collector reads the directory of each candidate instead, and keeps those that overlap the silent keys.

## Recovering a span

One entry deletes the span from the hot tier and replaces its references. The recovered tables are renumbered above a new range deletion, which hides an upload
in progress. Adding the old numbers to the current one would double them at each recovery, so ranks are used.

## Recovering a cluster

| Option | Why not |
|---|---|
| The new cluster takes the old ID | Old and new nodes would accept each other's frames. |
| A cluster ID in each object ID | 16 bytes more in each of 6 million references. |
| **The epoch selects the prefix** | Chosen. The new cluster starts above the old one's epochs, and the system state lists its ancestors. |

The first version allowed an abort, like `restore`. That was wrong: the partly loaded cluster would have aged out the adopted points and collected the only copy of the rest.

## Recovering a range

Forcing a new membership onto the survivor needs a rule for each unfinished split, merge and move, and the lost replicas may have committed changes that no survivor
knows. Instead the lost **nodes** are fenced, the decision is made per key, and the survivor's data is uploaded and given to a range with a new ID and a far higher epoch.
The existing rule for merged ranges then destroys the old replicas. Nothing changes a survivor before that, so an interruption costs nothing.

Wrong guesses that tests corrected:

- "A replica that names a leader has a quorum." A follower keeps naming a live leader that has stepped down. 1 of the first 109 simulator seeds found it.
- "The third replica has every acknowledged write." A test assumed that, and failed when two appends were reordered just before the loss.
- A call to any node can wait for one that never answers, so the survey asks all endpoints at once.

Lost voters that return together and reach clients but no survivor can still answer. Closing that needs a lease, which would make every read depend on a clock
and on the system range or the bucket. A survivor's answer to the first heartbeat retires them instead.

## Planted bugs

Forgetting the oldest kept point was found by the first seed, and keeping hot data in a recovered span by the third.

## Measured cost

Single runs with 12,000 ranges, on four cores per process of a shared AMD EPYC machine, with a bucket latency of 30 ms (p99 150 ms):

| Cluster | Result | Command |
|---|---|---|
| Three nodes, one key per range | On a busy machine: `gc run` 2.2 s; `recover cluster` 17 s; `recover range --all` 105 s, without the latency and with the 57 s for the token | `go test ./test -run TestRecoveryOfManyRanges -full -v` |
| One simulated node, 400 TB of synthetic manifests | A point takes 258 MB in 15 objects, and `recover cluster` 44 s of CPU on a busy machine. | `go test ./internal/operations/recovery -run Large -v -ranges 12000` |
