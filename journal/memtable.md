# Memtable and flush

## Problem

At 667,000 puts/s each node of the dense layout applies every write, to one of 12,000 memtables. The budget for the memtable and the flush was 2 µs per write.
A memtable is touched 55 times a second, so it is rarely in the processor's cache, and the cost of a put is its number of cache misses.

## Design

A put appends a record to a chunk and does nothing else. `Get` first indexes the records added since the previous `Get`, so followers build no index;
a put catches the index up only after 32,768 records, which bounds the first read after a failover. A flush radix-sorts 8-byte digests taken after the keys' common prefix.
Chunks grow by a quarter of the data so far, since a fixed chunk size would be multiplied by 12,000.

## Measurements

`go test -bench . -cpu 1 ./internal/storage/engine`, with `-benchtime 20000000x` or more for `Put`, on a 32-core AMD EPYC virtual machine that other jobs were loading (load average 4 to 87).
Each pair ran alternately three times; the ranges are lowest to highest, in ns per record. Pairs ran at different loads, so compare only within a row.

| Change | Without | With |
|---|---|---|
| Lazy index, follower | 950-1,444 | 546-833 |
| Lazy index, leader (30 gets per 1,000 puts) | 1,034-1,200 | 628-939 |
| Radix sort on digests, against `slices.SortFunc` on keys; 600 records | 213-319 | 88-116 |
| Loading a chunk's cache lines before parsing it: sort | 163-179 | 101-106 |
| The same: whole flush, including write and sync | 579-609 | 476-542 |

The final code took 585-635 (follower) or 753-907 (leader) per put and 494-496 per flushed record, at a load average above 50: **1.1 to 1.4 µs per write**.
A table takes 89 bytes per entry. A get from ten tables in the page cache takes 4.4-5.6 µs, and merging eight tables 174-232 ns per entry.

## Wrong guesses and what is left

- I expected a put to be far cheaper than its share of the flush. It is the larger half. In a profile, about a fifth is the miss on the memtable's header, nearly half the stores into the chunk, and a fifth the allocation and zeroing of chunks.
- I suspected TLB misses and marked the heap with `MADV_HUGEPAGE`. Puts did not improve (627-847 against 549-874, two rounds). One flush run fell to 323, which I did not repeat.
- Not tried: one arena per worker, which would make puts sequential and move the misses into the flush, where they overlap; and recycling chunks, which needs reference counts on snapshots.

## Scans

An unsorted memtable would be sorted again for each page of a scan. An iterator that finds 4,096 unsorted records therefore publishes its sorted run, and later iterators search those runs and sort only the remainder.

## Hot compaction

`PickCompaction` joins adjacent tables of one generation when the output is at least three times the largest input. With a minimum of 8 inputs, 1,000 equal flushes into one generation
left at most 16 tables and rewrote each byte 3.3 times. A generation with fewer than 8 flushes is never rewritten.
