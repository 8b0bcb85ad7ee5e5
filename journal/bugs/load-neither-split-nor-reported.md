# Some load neither split its range nor was reported correctly (B47)

**Found by** model-run tests at 8,000 puts/s, and, for bursts, by reading the code.

**How it showed.** Two time-ordered prefixes with 70% and 30% of the load stayed in one range, and `status` advised a prefix that the keys had. One busy key group raised no problem, metric or warning. Neither did bursts with pauses longer than half of `split_delay`.

**Causes.**

1. Only the most even boundary of the earlier samples was tested on the later ones. It lay inside the larger stream, which had passed it.
2. The tracker chose a key inside the group and cleared the hot spot. The monitor then dropped that key.
3. Empty batches from the pauses left one half of the window with too few samples for any decision.

**Fix.**

1. Every boundary is tested on both halves of the window. The most even one is then replaced by the shortest boundary that divides one of the halves identically, which is the one between two streams. Subtracting the drift between the halves from the score was tried first: it chose boundaries just behind a stream's newest key, and added noise for static load.
2. Sampled keys are replaced by their group's prefix before the search.
3. A batch closes only after half the operations that `split_load` allows in its interval.

**Limit.** Batches have equal weight, so steady load between bursts counts for more than its share of the requests.

**Tests.** `TestTimeOrderedStreamsSplitBetweenStreams`, `TestBusyKeyGroupIsSeparatedAndReported` and `TestPeriodicBurstsSplitOrAreReported`.
