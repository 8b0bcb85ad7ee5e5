# The disk budget as a function

## Thresholds

The accounting had grown to eleven thresholds, five shortage flags and a counter, inside `multiraft`. Most thresholds already lay 4% apart, so they became three levels and a margin.
Only two moved: a follower is full at 84% instead of 82%, and a retry is admitted up to 80% instead of 79%. The backlog that starts early uploads stays a separate share.
Four flags became one call that raises the state for a while. The counter of intervals above the peak became a function of the bytes that no flush or eviction frees.
With the bucket down, values of 32 KiB are refused at 58.5% of 256 MiB, within the earlier 56% to 59%.

## Slow uploads are no outage

A write at the limit failed after one second, also with a healthy bucket. It should wait then, but must still fail within 5 s of an outage (P5).
The counts are from `TestWritesWaitAtDiskLimitOnlyWhileUploadsProgress`, whose bucket takes 1 s for each request.

| A write waits | Puts that failed |
|---|---|
| Never | 216 |
| If the full nodes applied an upload within 3 s | 104: a seal, a PUT and a HEAD can take longer than P5 allows the timeout to be |
| If they applied one within 20 s, and the bucket answered a HEAD within 3 s | 0 |

The last costs two HEAD requests a second on a node under disk pressure.

On three processes with limits of 256 MiB and a bucket latency of 500 ms, 64 clients put values of 32 KiB for 15 s. Runs alternated, on a busy shared machine.

| Commit | Acknowledged | `ErrDiskLimit` | Slowest call |
|---|---|---|---|
| `bc0087f` | 14,589; 14,229; 12,828 | 465; 591; 576 | 1.5 s |
| `4f14f29` | 14,331; 14,861; 15,543 | 0; 0; 0 | 5.6 s |

## The levels as built

A node's disk limit is `disk_limit` or `--disk-limit`, lowered to 90% of the space that is free or already the node's. With neither set, that 90% is the limit.
`diskbudget` compares three measures with it. Each has one level (66%, 76% and 88%), and kinds of work are 4% apart around it.
Leaders seal and upload early once a node's **backlog**, the data that is not uploaded, reaches 25%, or down to 12% on a small disk.

| Measure | Counts | Share of the limit | Action |
|---|---|---|---|
| Stored | Memtables and all files but the WAL | 66% | Uploaded tables are evicted, oldest first, down to 62%, and further if a write lacks space. |
| | | 72% | Hot compaction waits, and snapshots leave out uploaded tables. |
| Retained | Stored, without evictable tables and with the caches counted as full | 76% | The node has no **headroom**. |
| | | 84% | It stores no more writes as a follower, and later recovers by snapshots. |
| Peak | All files, memtables, snapshots in progress, and two more copies of each unapplied entry | 84% | Every closed WAL segment is freed. |
| | | 88%, 92% | Clients' writes get a retryable refusal; replicated writes are dropped and sent again. |
| | | 96% | No snapshot starts. The rest is for votes, commands and checkpoints. |

A write needs headroom on a live majority. Without it, the write is retried while the bucket answers the full nodes' probes and they have applied an upload within 20 s, and otherwise fails with `ErrDiskLimit`.
Entries that a new leader inherits commit only all together, so a range has one entry in flight while its leader's node holds unapplied entries of more than 1/16 of the smallest member's limit.
The retry of a write whose first attempt went unanswered is admitted up to 80%, so that a failover at the limit leaves no outcome unknown. A leader without headroom hands the range to a voter that has some, unless uploads progress and that voter also needs them: a transfer voids the upload. If a majority fills
up with writes in flight, the leader steps down after 2 s, if the others can elect a successor, which discards them; they end as `ErrOutcomeUnknown`.

A follower that has fallen behind for lack of space catches up by a snapshot, once an upload has made that small enough; `status` warns of it until then.
If the range cannot commit the upload without that follower, the follower stores hot tables in the bucket as [overflow objects](../docs/tiering.md#overflow-objects).
Such a range refuses writes with `ErrDiskLimit` until the bucket or the other replica returns. A node without headroom also drops the references in which a split has left no key.

| Part | Budget |
|---|---|
| Memtables | A quarter of `--memory-limit` or a twelfth of the disk limit, whichever is less |
| WAL, with the segments that it keeps for reuse | Twice that, or an eighth of the disk limit |
| Calls in progress | A sixteenth of `--memory-limit` or 1/64 of the disk limit; further writes get a retryable refusal |
| Responses to reads (`responsebudget`) | 1/32 of `--memory-limit` for each [class](../internal/routing/responsebudget/README.md#memory-for-responses); further reads wait |
| Raft messages that wait for a worker | 1/32 of `--memory-limit`; further ones are dropped and sent again |
| Block cache; cold indexes and filters | `block_cache_size`, at most a tenth of the disk limit; 1/8 of it (down to 1/24 on a small disk), or `metadata_cache_size` up to 1/5 |
| `BALLAST` file | 1/32 of the disk limit, at most 32 MiB |

With the bucket down and a limit of 256 MiB, writes are refused once values take 56% to 59% of the limit, and the data directories peak at 88%
(`go test ./test -run TestWritesStopAtDiskLimit/equal -full -v`, ext4, values of 4 KiB to 4 MiB).

**A full disk.** When another process takes the free space, the WAL and the checkpoints shrink the ballast file by what each write needs. The node refuses writes, evicts
what is uploaded, serves reads and can restart. Writes resume once the ballast is refilled. If the ballast runs out, the node waits as if its disk had stalled.

**A failed disk.** A WAL sync that takes 3 s makes the node give up its leaderships. A sync that fails stops the process, since the kernel may have dropped the data.
Linux keeps such data readable, so the next start reads the end of each log from the disk itself.
