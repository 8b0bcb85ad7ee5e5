# Checking every read at a million puts a second

The benchmark must check each read against what was acknowledged, for 40 million keys, without becoming the bottleneck.

## Options

| Option | Why not |
|---|---|
| Record the history and run porcupine | A two-minute window at G1's rate has 80 million operations. The process-level tests do this at a small scale. |
| Expect the highest acknowledged version | Wrong: concurrent puts to one key may take effect in either order. |
| Allow one put per key at a time | The busiest Zipf meter gets over 400 state puts/s at G1's rate, so the load would no longer be open-loop. |
| Raise a key's minimum version only when it has no put in flight | A key that is always busy would never be checked. |
| Three counters per key (chosen) | |

The first four were rejected by reasoning, not built.

Each key has the highest version issued, the highest up to which all have completed, and a floor. A put notes the first incomplete version when it starts, and
its acknowledgement raises the floor to that: everything lower had finished before it began. Out-of-order completions and failed writes are rare, and go into side
tables. Values are derived from the run, key and version, so none is stored. History keys are written once and need no counters.

That is 12 bytes a key, or 690 MB with the 17.3 million tiered readings, and no pointers for the garbage collector.
`go test ./internal/devtools/bench -bench Report` gave 504 ns per put and no allocation for choosing the meter, encoding, tracking and recording,
on a busy AMD EPYC VM. The client's own cost comes on top: the whole load generator used about one core at 50,000 puts/s and 2.2 at 145,000.

## What it cannot see

It compares reads with writes, not with other reads. Two reads that see overlapping puts in opposite orders pass, although that is not linearizable.
A property test against the full history shows that it never rejects a legal answer, and that it is exact when puts do not overlap.
Stores with one planted defect each (a lost write, a lost delete, a stale read, a flipped bit, an applied refusal, a short or repeated scan) are all caught.

## A wrong guess

Steady state was first judged by the sealed bytes that await upload, at the window's start and end. That figure rises with every merge, since a merge
seals, and it misses the open generations, which are most of the backlog. It also moves by hundreds of MiB with each upload batch. The report now compares the
mean of the whole backlog over the two halves of the window.
