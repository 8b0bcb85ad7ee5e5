# Staged entries

After [replication streams](replication-streams.md), an entry of two puts still had five forms: the leader encoded it, parsed it into a frame and parsed it again at apply,
and each follower encoded it from the frame into its log and parsed it at apply. Between proposal and memtable that was 22% of a node, in a flat profile.
The aim was to save 1.2 µs per put. **At most 0.5 µs were saved.**

## Design

A busy range's entry of small puts and deletes is **staged**. Its keys and values go from the frame, or from the client's batch, straight to their final location after the last record of the open memtable, where no reader sees them.
The replica keeps 32 bytes per write for its ID and stamp, and the Raft core only counts the entry. Apply records the IDs and extends the memtable's visible length. No format changed.

| Part | Code |
|---|---|
| Records behind a memtable's end | `engine.RecordStage` |
| A log whose entries are only counted | `consensus/staged_log.go` |
| Admission, apply, and encoding entries again | `replica/staged_log.go` |

The core's indexes, terms and commit rule are those of every entry, so votes and acknowledgements never depend on the stage. There is one hand-over, in one direction: the staged entries become ordinary ones, with their original bytes. It has three causes:

- The core needs their data or gets an ordinary entry: a resend, a checkpoint, a command, a conflict, a new term. The log calls the replica, so no caller can forget it.
- The scope or the open memtable changes. A memtable panics if it is written or released with an open stage.
- A write is repeated or expired. The ordinary apply then takes the whole entry, and sees its earlier writes as repeated ones.

Staging resumes once the log is empty. It needs a worker with more replicas than its cache holds, and a range with frequent writes and no feed.
Eight entries stay ordinary after one that cannot be staged, so a mix with atomic writes does not convert entries back and forth.

Two further changes concern the leader:

- A run of batched puts for a range without pending writes goes straight into a frame. Its entry is never encoded.
- The last response to a committed entry waits in the replica for the next event or tick, and so touches 2 cache lines instead of 17.

## Gains

The machine was busy, so each figure compares the workers' samples with the other samples of the same `perf` profile.
**Cluster** is three nodes on one core each, of which one ran the new build: 3,000 ranges, 130,000 puts/s, 16 s, one run. **Benchmark** is `BenchmarkWorkers`, where equal builds differed by up to 1.2%.

| Change, by itself | Workers' time in the cluster | In the benchmark |
|---|---|---|
| Staged entries, on all replicas | −7%, about 0.35 µs per put | −7% |
| The leader's part of that | | −3% |
| Puts straight into a frame, late responses, parsed frames without pointers, and 11 and 28 cache lines of a replica instead of 13 and 27 | Hidden by uneven leaders | −5.7%, about 0.16 µs |
| The late responses' part of that | −0.6% | −1.5% |

On a quiet machine, with the full dense job at 950,000 puts/s and the other changes of that half hour, staged entries took apply from 1.06 to 0.66 µs, and proposing and following together from 1.99 to 2.14.
Later, at 1,100,000 puts/s, those three parts and the responses took 3.38 µs together, against 3.89 before. That difference includes the gain of [put batches](put-batches.md), and is from one run each.

Atomic reports are never staged. In a cluster with `--atomic` at 70,000 puts/s, the parts that changed took 4.5% longer on the new node, or 1% of it. That node also had other changes, and the two old nodes differed by 1% of a node too.

## Planted bugs

| Bug | Seeds up to the first failure |
|---|---|
| Stage writes in a captured memtable | 8 |
| Publish a repeated staged write | 27 |
| Restore a staged delete as a put | 1 |
| Propose streamed puts without their data | 1 |
| Credit a late response to a later entry | 10 |
| Defer a refused append as an acknowledgement | 10 |

The search for a staged write outside the span was stopped without a failure, after fewer than 60 seeds. `TestWriteOutsideTheSpanIsNotStaged` covers that case instead.

## What failed

| Variant | Workers' time in the benchmark |
|---|---|
| Non-temporal stores for the whole cache lines of staged records. Alone, six lines took 28 ns instead of 58 to 76. | +2% |
| Prefetching into the second-level cache, spread over an iteration, or in batches of 16 entries | Within the noise |
| A first pass that touches one line of each page, for the TLB | +2% |
| A leader hashes each key at apply, so that gets need not read its record | +1.5%: gets took half the time, but a record written 2 ms earlier had left the cache |
| Gets list the new keys' hashes instead of inserting them in a table | 0% |
| No division for a replica's hint, no struct copies behind stores that miss, no load of the memtable for a new chunk, spans compared by words | −1% together |

In a cluster whose nodes shared three cores, neither that last row nor prefetching replicas for writing made a difference.

A leader without followers first staged each entry and then converted it, which tripled the cost of its proposals. It now asks the core before it stages.

Not built:

- **Applying from pinned frames.** A follower learns of a commit with the range's next entry, 30 ms later, so the frame is cold by then, and one slow range pins it. Commit notices would need a new format, and a second visit of each replica.
- **An entry format with fixed fields.** Varints were 4% of the workers, and staged entries no longer have them.
- **The tables' aligned encoder for frames.** It would save about 0.13 µs (estimated), but misses the meter's ID that a report's two puts share: about 8% more bytes between zones, which cost a hundred times as much.

## What stands in the way

- A prefetched cache line still costs 6 to 15 ns, and an entry touches about 100 on its three replicas: 11 of each follower, 28 of the leader twice, and 7 to 10 of each memtable. Prefetch instructions are 13% of the workers.
- S2 is 10%.
- The rest is instructions, in no function above 2%. A dense array of positions in front of the replicas would remove more of both, but every use of a replica would first have to merge it into the core.
