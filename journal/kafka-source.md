# The Kafka source

It must publish a feed in order for each key, through kills and pauses, and scale by more processes.

## The cursor

| Option | Result |
|---|---|
| In the store, after a flush | At least once. But a paused former owner can append an old change after a newer one, which a compacted topic keeps for ever. A feed of all keys would also publish its own cursor. |
| In the metadata of a committed offset | A cursor grows with the ranges, far past the usual limit of 4 kB. |
| In a compacted topic, in the transaction of its changes | Chosen. The transactional ID fences the former owner, and `read_committed` consumers see each change once. |

The group only divides the parts, so the source needs no lease. After any error it discards its producer and starts from the committed cursor, which also settles a commit with an unknown outcome.
To know where the cursor topic ends, a new owner commits a record of its own and reads up to that. The last offset may belong to a marker that compaction has removed, at which a read would wait for ever.

By franz-go's documentation, `EndTransaction` does not flush, and an oversized record fails alone, without stopping later ones. So the source commits only if every record has succeeded.

A span change goes to every partition, since a record in one would have no order with the keys of the others. The parts publish it at different times, so a consumer compares sequences. All metadata is in headers, where a commit time can join the sequence.

## Speed: G34 is missed

The aim was 70% of a consumer's rate on the same cores. `BenchmarkKafkaSource` read a backlog of 2 million changes on one core of a heavily shared 2.8 GHz Xeon, in three alternating pairs. The consumer, which only hashes each change, took 0.28 to 0.35 µs for each.

| Records in memory | CPU per change | Changes/s | Of the consumer |
|---|---|---|---|
| In the feed's order, pointing into its responses | 2.0 to 2.1 µs | 454,000 to 457,000 | 13 to 16% |
| Copied side by side for each partition | 1.5 to 1.7 µs | 537,000 to 621,000 | 20 to 22% |

The first profile showed cache misses where the library encodes a partition's batch. The second is flat: encoding and Snappy take 21%, `Produce` 20%, building the records 20%, and the collector 10%. In single runs, neither a buffer of 8,192 records instead of 65,536 nor the lack of compression gained anything.

On the quiet benchmark machine, commit b1f69f76 had 21% on one core and 22% on four, so more cores do not close the gap. A later profile gave the collector, its assists, write barriers and the clearing of memory about a quarter of the time. Two simple changes were tried in three alternating pairs each, on the shared core, and neither was kept:

| Change | CPU per change, before | After | Peak RSS |
|---|---|---|---|
| `GOGC=400` | 1.24, 1.10, 1.50 µs | 1.06, 1.20, 1.18 µs | From about 120 to 230 MiB |
| Reusing each group's records and bytes once all are acknowledged | 1.32, 1.34, 1.38 µs | 1.34, 1.28, 1.36 µs | From about 113 to 134 MiB |

The aim allows about 0.44 µs on that core. The feed's read (11% of the profile), `Produce` (20%) and the library's encoding with Snappy (18%) together already take half as much again.

What stands in the way is a `Record`, its locks and its callback for each change. Encoding batches directly and sending raw produce requests was estimated, not built: reading, hashing, encoding and Snappy would still take about twice the consumer's time, so about 50% on one core. The library advises strongly against raw produce requests, and no real broker was at hand to test a transactional producer of our own. More cores and more `parts` are the remedy that exists; `-kafka-source-parts` measures it.
