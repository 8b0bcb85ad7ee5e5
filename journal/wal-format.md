# Telling a torn write from damage

## Problem

Recovery may drop an unsynced tail, but must report any other damage: dropping a synced record loses a vote or an acknowledged write. With one checksum per record the
two look alike in the last record. For the checkpoint store that is a silent rollback to a state whose WAL and tables may be gone.

## Options

| Option | Verdict |
|---|---|
| One checksum per record; a bad record is the end unless a good one follows | Cannot judge the last group. Not built. |
| A second sync that records the synced length | Doubles commit latency. Not built. |
| A torn record is one with a zero sector | Rules out recycled files, whose old sectors are not zero. Not built. |
| A checksum and the segment number in every sector | Chosen. After a power loss each sector is intact, old or new, so a bad checksum is always damage. |

The cost is 12 bytes in 512, padding to a sector per group, and one more copy. A disk that tears a sector is reported as corrupt, which retires the node.

Which segments exist is kept in the name of an empty file. A rename is atomic and needs no free space, so truncation works on a full disk, and a deleted first or last segment
is noticed. A background task prepares the next segment, so the writer never waits for a directory sync.

The checkpoint store is the same log with a cleaner, which gave it this format and group commit at no cost. Pebble and bbolt were not measured: they use their own goroutines
or memory maps, which the simulator cannot run.

## Measurements

One run each, on a shared 32-core EPYC virtual machine with ext4: `go test ./internal/storage/wal ./internal/storage/checkpoint -run '^$' -bench . -benchtime 3000x`.

| Benchmark | Result |
|---|---|
| 64 KiB group, appended | 478 µs |
| 64 KiB group, into a recycled segment | 277 µs |
| Checkpoints: 1 MB commits over 200 MB in 36,000 keys, before commits could wait for the cleaner | 371 MB/s, peak disk use 2.13 times the live data |

## Wrong guess

I assumed that the cleaner always keeps up, since it runs at disk speed. The simulator found a follower that wrote a large record at each of many splits, while the cleaner
needed several syncs per segment. Commits now do the cleaner's work when it is far behind.
