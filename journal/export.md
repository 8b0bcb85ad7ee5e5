# Export and the direct reader

Billing one month through the nodes was estimated at 28 to 50 hours and $2,100. A region scan cannot select a month, so it needs one scan for each of 40 million meters.

## Selecting one month of every meter

| Option | Result |
|---|---|
| The nodes' `cold.Reader` without a node, one scan per meter | Built first, and removed. It must know the meters, and its read-ahead is sized for one page, so spans share no GET. |
| Find each meter with a short scan, then scan its month | Used through the nodes, where only scans exist: 2.5 GETs per meter-month, and 0.5 to 0.7 million rows/s. |
| **Test each interval of a table's index against the selection** | 0.24 to 0.33 GETs per meter-month with all indexes, and no list of meters. It works because the index ends an interval at each gap between two series. An interval across key groups is always read. |

The first version removed the unselected keys after the merge, and returned overwritten and deleted values: a block's bound came from its first selected interval, so its earlier keys broke the merge's order.
All 12 seeds of the randomized test failed. Each table is now filtered before the merge.

## Speed

`tierkv bench history --unpinned --meters 300 --days 90`, JSON readings, four cores of a busy machine: the direct reader took 490 ns of CPU per row, mostly to rebuild the columnar values.

| Export of 13 million rows | CPU per row, ns | Size, MiB |
|---|---|---|
| **Parquet, fastest zstd level, pages of 256 KiB** | 898 to 952 | 216 |
| Pages of 64 KiB | 946 to 1,052 | 216 |
| Pages of 1 MiB | 1,012 to 1,227 | 216 |
| Snappy | 747 to 864 | 316 |

zstd is 45% of the CPU time. Snappy would save about $2 of CPU for a month of all meters, and add $160 a month of storage.
CSV took 1.4 to 2.7 µs per row with `encoding/csv`, which builds a character set at each quote, and 0.8 to 1.0 µs with a plain loop.

## Files

- Ranges as the unit of work gave 75,000 small files or one file of 33 GB. Partitions join and cut ranges by size instead, and depend only on the snapshot, so machines need no coordinator.
- CSV keeps bytes as they are. Extra `_hex` columns would show a reader of `value` a null for a binary value, and refusing such a row would fail a run hours after its start.
- Parquet columns are binary, since one key that is not UTF-8 would make a string column unreadable.

## Backups from a snapshot

An interrupted backup must not delay erasure for long, and a first backup takes days. Renewing the snapshot would need another replicated command.
It simply expires after 15 minutes: nearly all of its objects are still referenced, and if one has gone, a second snapshot needs only the new ones.
Without a snapshot the command still writes a backup and says that it is not one instant, since having none is worse.
