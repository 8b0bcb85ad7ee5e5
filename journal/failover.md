# Failover, a node's return, and the idle node

All runs use the dense layout on a shared 32-CPU virtual machine. Its other 12 CPUs ran tests and simulations (load average 25 to 150), and the
same binary without a fault had put p99 between 13 ms and several seconds at 333,000 puts/s. Most figures below are therefore single runs that show a
mechanism, not a ratio. The final runs are in docs/performance.md.

## Measuring

- **Partition.** The tests' proxy would carry all traffic of all nodes for the whole run, and a network namespace needs privileges. The benchmark instead
  duplicates its children's sockets (`pidfd_getfd`) and attaches a filter that drops everything. The first run failed with `EOPNOTSUPP`: Go's
  listeners are Multipath TCP by default, and those sockets take no filter.
- **The stall metric was wrong.** It took the time since the range's last acknowledgement. After an election a new put often overtakes the retries,
  which then seemed to have waited a few milliseconds: a test read 208 ms where put p99 was 500 ms. `stallTracker` keeps the earlier gaps.
  Every stall in the next section was measured before that fix, and may be too low.
- **G5.** A range takes 28 puts/s, so most splits delayed no put of the job. Two closed-loop probes now write next to the boundary.

## A node's return

The elections were never the problem: the first run, at 200,000 puts/s, stalled for 151 ms after SIGKILL, and for 4.6 s when the node came back.

| Change | Evidence | Result |
|---|---|---|
| Pace the log backlog at `snapshot_rate` | 12,000 leaders sent about 300 MB at once into a send queue of 32 MiB | Worst p99 after a restart at 200,000 puts/s: 4.6 s to 0.27 s (with the heap changes of write-path.md) |
| Pace streams too, not only probes | After SIGCONT the node acknowledges the appends in its socket buffers, which put every leader back into streaming. One node grew by 560 MB and synced 4 times in that second. | Worst p99 after a pause at 333,000: 5.2 s to 0.95 s |
| Retry at the predicted leader | The client chose one of two followers blindly for about 100,000 operations, and each redirect queued behind the rest | Worst p99 after SIGSTOP: 2.1 s to 0.68 s, one run each |
| Keep no log after a cut, until the snapshot is captured | Such a log is useless, and was cut again every second | Not measured by itself |
| No freeze while a member lags | Merges with a returning node froze the right range for their whole 2 s timeout | Median merge delay of a fault run: 3.1 s to 0.19 s (with the pacing) |

Rejected without building: a window of unacknowledged backlog instead of a rate, since a fast follower would then take the disk and CPU that it shares;
and making first contact with the returning node range by range, since its replicas would campaign meanwhile and cause more messages than that saves.

Wrong guesses:

- The load generator's two remaining receive goroutines were not the limit of two nodes; they used 62% of a core each.
- A stall that came 7 to 9 s after every fault looked like the first cut of the logs. Batching those cuts changed nothing visible; most of these
  stalls coincide with a garbage collection, which the retained entries bring forward and lengthen.
- Two nodes stayed at 300,000 puts/s with a third of their CPU idle. A trace showed workers alternating between 15 ms of work and 15 ms of waiting.
  Short batches (write-path.md) fixed that, not anything specific to failover.

What remains at 333,000 puts/s: two nodes have almost no spare capacity, so each collection or first touch of new heap (about 300 MB/s on this machine)
builds a queue that takes seconds to drain. The retained log is 1.3 million separate allocations. Keeping it in pointer-free chunks, or reading it
back from the WAL, is the next step.

## Restart

Recovery replays up to 768 MiB of WAL. From the start of the process to serving, after SIGKILL at 333,000 puts/s:

| Step | Seconds |
|---|---|
| At first | 9.0 |
| Reused segment and group buffers, replicas restored in parallel; the heap now also grew to five times its live size | 10.1 and 10.4 |
| Replay sharded over the workers, and the Raft core takes over the replayed entries | 7.3, 7.7, 7.9 and 5.8 |

Page faults dominate throughout, so what helped was touching less memory, and touching it on four cores.

## The idle node

| Step | Share of a core |
|---|---|
| At first | 13.5% |
| Per-replica flags, so that a scan reads only replicas that changed | 8% to 11% |
| Up to nine rounds in ten skipped after 15 s without an event | 2.8% to 3.6% by profile |

The flags alone were expected to be enough. But reading one flag of each replica is still 12,000 cache misses, about ten times a second.
Half of what is left is wake-ups for heartbeats and timers. An idle node also returns its garbage and gives up huge pages (`cmd/tierkv/heap.go`).

## Splits and merges

The flush before a change ran only for memtables above 1 MiB. It now runs for any, because it also outwaits a background flush that holds the replica's lease.
The comparison run was overloaded by its neighbors, so this change has no figure by itself. A change still costs a table sync, a directory sync and a
checkpoint sync in sequence, twice for a merge. Splitting the memtable in memory would remove the first two.

## Final runs

The 18 fault runs used a0bb7d7; the last five or six, at 150,000 puts/s, had the idle fix of aa48620. The shapes used 7469351.
After a load, an idle node at first kept 770 and 823 MiB: 217 MB of memtable chunks sat in a `sync.Pool`, which survives one collection. Two collections leave 490 MiB.
The third partition run at 333,000 puts/s already had p99 91 ms before its fault, and its queue did not drain in the window. It is reported with the others.
After 75 s at 150,000 puts/s, pinned, an idle node kept 671 MiB and used 6.4% of a core, so G10's idle limits are missed. That run was not profiled. A range drops its
deduplication records only at its next write, which is the first suspect for the memory. The process's own CPU counter also reads 1 to 3 points above a profile.
The `bursts` shape printed 55,000 calls/s, because it counted one burst of the warm-up; the count is fixed, and the table gives the offered rate.

## In steady state

All the work above used windows before uploads start. One later `kill` run in steady state, at 333,000 puts/s on a busy machine, failed over in 482 ms, but the node's return was far worse than in any earlier run:
11.1 s until it served, 49 s until it had caught up, and a put p99 of 8.3 s. It is not profiled. The node was absent for 19 s, and the guess is that this exceeded the retained logs, so that many ranges needed snapshots.
The report still said `steady state true`, because the queue was gone when the window ended.

The guess was right, and there was more. A second run (p99 2.4 s, caught up after 52 s) installed about 5,600 snapshots. A retained entry took 290 bytes on leader and follower alike, so the budget lasted 5 s.
The next rows are single runs on a machine so busy that two nodes were near saturation before the third returned.

| Change | Result |
|---|---|
| Entries for a member that is down are packed into S2 blocks of 4 KiB | 16 snapshots, but put p99 4.5 s. A probe was now one block, so the pacer admitted all ranges at once, and their streams were not paced. The receiver could not keep up, and a leader sent about three times the missing bytes. |
| A probe holds up to 256 KiB again; the receiver reports a filling inbox in its heartbeats; a busy sender uses a quarter of the rate; followers get a quarter of the budget | 1 snapshot, nothing dropped, put p99 0.6 s, caught up after 37 s |
| The same on a quiet machine, with `disk_limit=3GiB` | Put p99 19 ms from the return on, caught up after 23 s |
| The WAL is parsed once, while other cores store the previous batch | Parsing fell from 5.0 s of CPU to under 2. On the quiet machine the node served again after 2.6 s. On the busy one it took about 7 s, nearly half of its CPU time in first touches of memory. |

Packing at first began when a member had acknowledged nothing for 100 ms. That fired during every garbage collection and restart, when CPU is scarcest, so it now requires a member that is down.
Rejected without building: snapshots of only the newer tables, which would cost four syncs per range and new rules for I2; and restoring a whole archived log into the core, which one busy range would make a gigabyte.

The idle node's 671 MiB had two causes. Deduplication records stayed until the next write, and about 250 MB of pages that were mapped in advance lay in holes that the runtime believed it had returned.
Its CPU time was nearly all wake-ups, so periodic tasks now wake at the same instants. With the first fix alone an idle node had 648 MiB and 7.7% of a core; with all three, 355 MiB and 5.2%, both on the busy machine.

## A full voter whose limit falls

Simulator seed 576410542160 fails at 7c1749f, and passes on later commits only because its trace differs. Two of five replicas are down, and a third restarts with a quarter of its disk limit, 768 KiB.
It holds 62 KB of unapplied entries, each of which reserves six copies, and 330 KB of files, mostly checkpoints. It refuses the next entries, two ranges commit nothing more, and writes fail with the disk limit error
until the check ends a minute later. Nothing is lost. [Checkpoints no longer repeat the log's tail](log-tail.md), which lowered that reserve.
