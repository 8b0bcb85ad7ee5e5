# Peer links under the main job

## Problem
On separate machines, `bc0087f` turned small disturbances into seconds of delay while its nodes used 2.4 of 4 cores.
The set-up for all figures: three 8-CPU virtual machines with the node pinned to four CPUs, one for the load and six for `s3sim`, on shared hosts that stole 10% to 95% of a CPU.
Round trips took 2.4 to 4 ms, and with all three nodes sending, each got 41 to 80 MB/s through its tunnel.

At 400,000 puts/s a node sends 50 MB/s to its followers. Samples from the collapse showed this cycle:

1. A link falls behind for a moment. The kernel's send buffer (3.8 MB) and then the 32 MiB queue fill.
2. Heartbeats wait in that queue for over 500 ms, peers are suspected, and elections add messages.
3. The full queue drops 575 to 900 frames a second, so 3,300 to 3,700 of a node's 4,000 ranges have a member that is behind.
4. Catch-up and snapshots are sent at `snapshot_rate`, 64 MiB/s, on a link that has nothing to spare. More frames are dropped.

After the load stopped, the cluster needed 98 s to finish its merges, and 37 calls failed.

## Changes
| Change | Effect |
|---|---|
| S2 on everything but loopback, in blocks of about 12 KiB | 28 to 31 MB/s a node at 400,000 puts/s, against 44 MB/s at 312,000 before on the node whose links kept up. It costs about 0.25 µs per put and node. |
| Heartbeats pass the queue, and `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel | Not measured alone. |
| Catch-up waits while the link's queue is over 5 ms old | Not measured alone. |

Together with the [admission controller](admission.md) and table format 2, which a cluster of that age does not need yet, put p99 of the first 120 s fell from 9,568 ms to 73 ms on the same machines. That is one run each.

## Wrong guesses and options not built
- **"It is the collector."** Cycles were 20 to 70 s apart. The metric that pointed at the cause was `tierkv_transport_dropped_frames_total`.
- **Compression only while a link is behind** would save 4% of a node's CPU on a fast network. It would start only after a queue has formed, and traffic between zones is billed by the byte.
