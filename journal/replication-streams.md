# Replication streams

An entry of the main job holds two puts. It was encoded and compressed for two links and three WALs, and visited a replica six times:
four times on the leader (proposal, own sync, two acknowledgements) and once on each follower. The profile was flat, so no local fix could save much.

## Design

A worker's new entries with the same followers share a **frame** ([format](../internal/replication/FORMATS.md#replication-streams)). Each range keeps its Raft group, term and index.

| Step | Code | Ordinary path if |
|---|---|---|
| A leader adds its only new entry to a frame | `PrepareStreamAppend`, `TakeStreamAppend` | it has a command, several entries, a message in its queue, a member that it must probe, or more than four followers |
| The frame is compressed once, for the WAL and all links | `closeFrames` | |
| A follower appends, and logs the frame as it came | `AcceptStreamAppend` | anything but the next entry of the known leader's term, or no space for the whole frame |
| It acknowledges the frame after its sync, with one bit per append | `deliverFrame` | |
| The leader collects two responses, its own sync included, and then visits each range | `frameWindow` | the term or the replica has changed |

There is no hand-over of state: both paths work on the same `consensus.Core`, and each entry chooses anew. An acknowledgement ends in `handleAcknowledgement`, so the commit rule exists once.
The remaining risks are order and identity:

- A replica's ordinary log update or append first closes the open frames. A follower handles the refused appends after it has logged the frame.
- Acknowledgements keep their order with rejections. Behind a later rejection they cost resent entries, 16% of an overloaded test cluster's throughput. Ahead of an earlier one they left an entry to the next heartbeat.
- Frame IDs start at a random value in each process.
- A single response is delivered after 20 ms and a tick, and a frame is never forgotten before the leader's own sync is delivered.
- A follower logs frames only once it knows of the finalization itself.

`TestStreamAgreesWithLibraryAtEveryStep` runs these methods against the Raft library, and the simulator's network reads frames and acknowledgements as the messages that they stand for.

## Planted bugs

At first, three hand-over bugs were tried for 200 seeds each, and two survived: a delayed frame almost never arrives while its index is the expected one.
The simulator therefore got two faults and two checks. One fault delivers kept frames again behind each new one, during an election, move, split or restart; the other cuts a leader's power before its sync.
The checks compare a leader's match indexes with what each member has really acknowledged in that term, and refuse an acknowledgement in an earlier term.

| Bug | Seeds up to the first failure with `-profile streams` | Without a profile |
|---|---|---|
| Acknowledge a frame before its sync | 1 | 2 |
| Count the leader's frame before its sync | 1 | 40 |
| Acknowledge a frame of an old term | 5 | 44 |
| Count a frame's refused appends | 1 | 1 |
| Credit a frame to the members after a membership change | 1 | 1 |
| Acknowledge a frame without its entry during a split | 1 | 1 |
| Reuse frame IDs after a restart | 1 | 6 |
| Forget the vote in a logged frame | 1 | 1 |

A log update that overtakes its range's open frame survived 48 seeds, so `TestLogUpdateFollowsItsRangesOpenFrame` covers it instead.

## Gains

Three nodes on one core each, 3,000 ranges, 170,000 puts/s, `--compress-loopback`, 13 s of `perf record` after 30 s, on a busy virtual machine; one run each.
Cells are ns per put, summed over the nodes. The rows that depend on the number of wake-ups varied by 20% between runs.

| Part | Before | Frames | Columns |
|---|---|---|---|
| Proposing | 657 | 708 | 663 |
| Followers' appends, acknowledgements, heartbeats, own sync | 1,577 | 1,185 | 1,144 |
| Compression for the WAL, or of frames | 632 | 303 | 227 |
| Peer connections, with their compression | 2,291 | 1,592 | 1,255 |
| Whole nodes | 14,769 | 13,924 | 13,371 |
| Replication bytes per put | 223 | 207 | 194 |

On a quiet machine, with the full dense job at 667,000 puts/s and link compression, frames and columns took a put from 13.2 to 12.4 µs and from 224 to 197 replication bytes, in one short run each.
A lone caller got 1,343 and 1,247 puts/s there. In five alternating pairs on the busy machine, on tmpfs, its mean was 2,670 before and 2,640 after, with runs 25% apart.
A scaled sparse layout did not change beyond its noise: its frames hold few entries, and its cost is wake-ups.

Without link compression, replication took 418 bytes per put before.

By itself, in a run without link compression:

| Change | Before | After |
|---|---|---|
| Frames, with acknowledgements converted to ordinary messages | 1,664 for messages and syncs, 656 for compression | 1,499 and 632 |
| The WAL and the links skip what does not shrink (`compression.Backoff`) | 382 in the WAL | 25 |
| One visit for sync and acknowledgement, a short one for the last follower, and prefetching of only the cache lines that an event uses | 638 | 305 |

The last two rows have link compression in their second run, which does not affect these parts.

## After the frames

The workers were then half of a saturated node, in a flat profile. Variants of `BenchmarkWorkers` ran at the same time on one core, so that each met the same noise; six cores gave six comparisons, which agreed within 2%.

| Variant | Workers' time | Kept |
|---|---|---|
| Varints converted in one word, and a write's fields read in pairs | −3.3% | yes |
| A write parsed in place, prefetching by bytes instead of entries, one prefetch for a report's two calls | 0% by themselves | with the row above |
| Followers apply groups of 3 or 15 entries instead of 7 | 0% | no |
| Prefetching 6 or 10 events ahead instead of 3 | 0%, +2% | no |
| The pool does not prefetch | +4% | no |
| One clock update per group, no second compaction per proposal, and four smaller savings | Under 1% | no |
| A new compiler profile: 100 s of a one-core node with 3,000 ranges, uploads and compaction | −2.2% to −4.8% | yes |

The two rows about prefetching alternated within one process instead, where identical variants differed by 2.6%.
The new profile's gain did not show in whole nodes: in two clusters that mixed both builds, equal nodes differed by 8%.

## Wrong guesses

- **S2 would pass over a compressed frame at memory speed.** The tags of its output repeat, so the second pass cost 60% of the first.
- **Frames alone would save 1.2 µs.** They saved 0.2 until the second pass was gone: a follower now pays 0.1 µs for decoding, which loopback never did.
- **A microbenchmark predicts the codec's cost.** On recorded frames S2 took 103 ns per put to encode and 34 to decode; in a node it took 278 and 75.

## Options for the frame

59,000 recorded puts of the main job, of whose values 64 bytes each are random:

| Layout | Bytes per put | Encoding, decoding in ns |
|---|---|---|
| Whole appends in one S2 block | 98.0 | 103, 34 |
| The same with `EncodeBetter` | 96.9 | 240, 37 |
| **Keys and values in S2**, and about 5.7 bytes of headers beside them | 86.3 | 81, 25 |
| Keys before all values | 85.0 | 104, 33 |

Not built: commit indexes carried by the stream. An append already has its range's, and one after the last write costs a heartbeat only in a range that falls silent.

Not built either: entries that alias a frame's memory. A follower keeps an entry for up to seven later ones, so one slow range would pin many frames. [Staged entries](staged-entries.md) avoid the copy instead.
