# The cost of refuting a history

## Problem

About one simulator seed in 1,000 passed the limit of five minutes, which failed CI. The first guess, starvation by other processes, was wrong:
a goroutine dump showed the linearizability checker, called from `AddAtomicRead`.

That function finds a snapshot's instant by binary search, so half of its checks are refutations. Until then, only a failing run needed one.
A refutation visits every reachable state. At most eight operations were concurrent, but a key had 16 to 25 writes with unknown outcomes,
and each subset of them that could have been spent was a state.

## Changes

Times are for the six slowest of 5,800 seeds, on a busy machine. The changes are cumulative, and none changes a verdict.

| Change | Seconds |
|---|---|
| None | over 300 |
| Sort the unknown writes, and drop those whose expected value is replaced | over 60 |
| Never list such a write; skip states that a refuted state subsumes | 7, 7, 16, 23, 24, over 40 |
| Start at the last put that was read, probe only where operations start, and double the interval | 2, 4, 5, 7, 9, 10 |

Of 919 further seeds, two were checked in over 2 s, and none in over 3 s.

A step limit for refutations was rejected: an undecided check either weakens the test or fails a correct run.
So was a model in which unknown writes are never used up, since one unknown delete would explain every missing key.
