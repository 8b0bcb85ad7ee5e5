# The workers' time per put

At 410,000 puts/s a node's workers took 2.7 of its 7.4 µs per put, in a flat profile. The aim was to halve that.
It fell by about 23%.

## Method

`BenchmarkWorkers` runs three real nodes with 3,000 ranges on the simulated scheduler, so that 9,000 replicas share one
core, and adds up the CPU time between the workers' waits. A range gets its puts at the rate of the dense job.

```sh
go test ./internal/replication/multiraft -run '^$' -bench Workers -cpu 1 -benchtime 500000x
```

It has no traffic between cores and no compiler profile, and it includes the simulated network's copy of each frame.

On the shared machine one binary took 1,221 to 2,009 ns in different minutes, and runs side by side on different cores
ranked the builds wrongly. So the processes of one comparison were stopped after their setup, and then resumed in turn
for 60 ms on one core. Two copies of one binary still differed by 4% to 5%. Only figures in one column are comparable.

## Changes

Nanoseconds per put and node. Each row adds to those above it.

| Change | Run 1 | Run 2 | Run 3 | Mean gain by itself |
|---|---|---|---|---|
| None | 1,221 | 1,846 | 1,783 | |
| The logical clock is read once per batch | 1,127 | 1,742 | 1,628 | 7% |
| Appends and acknowledgements have a fixed layout; a worker parses each header once | 1,152 | 1,621 | 1,533 | 4% |
| Apply is a pass of its own, and only replicas with committed entries prefetch for it | 1,116 | 1,640 | 1,517 | 1% |
| Followers apply 12 entries at a time | 1,014 | 1,535 | 1,461 | 6% |
| A write in progress does not cancel skipped ticks; one call checks all members' health | 1,013 | 1,483 | 1,478 | 1% |
| A sync that commits nothing loads only the Raft core, and is not processed | 1,018 | 1,470 | 1,466 | 0% |

The gains below 4% are within the noise. The next rows each change one thing in the last build above.

| Variant | Run 1 | Run 2 | Kept |
|---|---|---|---|
| None | 852 | 975 | |
| The pool prefetches the buffer that it returns two calls later | 793 | 913 | yes |
| Groups of 7, in an inline array of 8 entries instead of 4 | 799 | 948 | yes |
| No groups | 885 | 973 | no |
| One event per prefetch stage instead of three | 862 | 956 | no |

So groups of 12 gained 6% in one comparison and 2% in another. They save the misses on the memtable and the
deduplication records, but the array of entries is one more miss, and buffers are cold by the time they are reused.
The two kept variants address those costs. The inline arrays, with four proposals instead of two, add 272 bytes to a replica.

Before and after all changes: 1,446 and 1,086, 1,390 and 1,074, 1,529 and 1,188. The later build also has the
unrelated commits of that half hour.

## When a follower defers

To the rest of the system, a deferred write resembles a commit index that has not arrived. A follower defers only
small writes, of a range with frequent writes, and only while its last entry is uncommitted, since then another message
or a change of leader must follow. A task that uses the replica, such as a flush, applies them first.
Deferred bytes count as unapplied, so a node stops deferring at a quarter of the amount at which its leaders refuse writes.

## Failures

- **Building messages, log updates and writes in place.** A third of the samples in `TakeOutput` and in `Persist` were on
  one instruction that copies a struct from the stack. Without the copies: 1,489 against 1,398, 1,161 against 1,127,
  and 1,104 against 1,080. Probably those instructions only wait for earlier stores that missed the cache.
- **Skipping `TakeOutput` after an acknowledgement, and leaving the inline entries out of the slot's prefetch.**
  Against 1,443 and 1,478, the first gave 1,484 and 1,485, and the second 1,536 and 1,472. Both together gained about 2%,
  which did not justify a second path.
- **A search without branches over a dense array of key prefixes**, for the client's routes. `Find` is 22% of `Writer.Put`.
  It took 95 to 165 ns against 101 to 124, and `BenchmarkWriter` was no faster.
- **Skipped ticks had a fault before they were merged.** Followers commit the writes of a leader whose disk is stalled,
  so each write renewed its skipped ticks, and it never stepped down. Such a leader no longer counts as settled.

## The client

`BenchmarkWriter`, which shares four processors with the servers' sessions, took 614 to 847 ns per put with four
`Writer`s on one client, and 1,111 to 1,240 ns with one. In a profile of the load generator at 200,000 puts/s,
no function had more than 6% of the samples, and the generator's own ledger and table of pending writes had 13%.

## Not tried

A much smaller slot: loading slots was 12% of the workers' time once followers applied in groups. Encoding an entry
once for the WAL and both followers. Fewer copies between socket, inbox and outbox. An inline memtable cursor.
A cheaper index for the leader's memtable.
