# Deduplication records

## Problem
A retried write must take effect at most once across failover, split and merge, so each range remembers every write of the last 10 s.
At 667,000 puts/s on three nodes that is about 7 million records a node in 12,000 small sets. Each replica inserts one record per write,
and each flush encodes a range's records into its checkpoint.

## Options
- **A Go map with a queue for expiry.** Not built. Every record would be inserted and later deleted, two cache misses instead of one.
- **A high-water mark per client.** Not enough by itself: concurrent writes of one client arrive out of order, and a range sees only a sparse subset of its sequence numbers.
- **Tables grouped by stamp (chosen).** All attempts of a write carry one stamp, so a lookup probes only the table of its 2,048 ms interval,
  a record needs no stamp of its own, and expiry drops a whole table. A table is a flat array of 16-byte IDs with linear probing,
  sized from the previous interval. Failed conditions go to a second table that is normally empty.

## Measurement
`go test ./internal/replication/rangestate -run '^$' -bench ApplyWriteBatch` on a shared 32-core EPYC machine, one run: 12,000 ranges, 8 clients, 667,000 stamps a second.

| | |
|---|---|
| Encode, decode and deduplicate a batch of one write | 438 ns |
| Memory | 208 MiB |
| Encoded records of all ranges | 26 MiB (under 4 bytes a record) |

The working set is far larger than the caches, so the time is presumably misses; it was not profiled. If it matters once the Raft core is cheaper,
the next step is an append-only list per interval with a high-water mark per client as the fast path, and a hash index built only when a write arrives out of order.

## Splits after a bulk load

Found by using the command line: 500,000 puts into one range, then `range split` at 2,000 keys. Each child copied every record, and records expired only when a write
raised the horizon, which idle children never saw. Each node reached a 14 GB heap and stopped answering. A split of a range with many records now logs an empty batch first,
and a node caps the records that its splits copy per window. The same commands then took 12 s, most of it waiting for the window, with 0.7 GB a node.
Records of a range that turns idle and is not split still stay until its next write.

## Replaced by one sorted list

In the main job the probe was 3.6% of a node's CPU, all of it one cache miss. The records are now one list in stamp order, in chunks of 64. A write with a newer stamp than
all others is appended without reading any record; any other is placed by binary search. A high-water mark per client was not needed, and would have grown with the clients.
See [write-path.md](write-path.md).
