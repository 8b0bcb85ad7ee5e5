# One interpreter of log entries

**Problem.** Five places interpreted a range's log: apply, `recover range`, the collector's report of unapplied deletions, the export of lost writes, and the capture of a removed copy. Three more methods classified commands for
write holds, conditional writes and feeds. Each had a default for unknown commands, so a new entry would be ignored by whichever its author did not know. A standby cluster and erasures will add such entries.

## What the comparison found

| Case | Who disagreed | Result |
|---|---|---|
| A snapshot barrier, a feed's start and an import's end also seal | The recovery knew only `Seal` | [Revived keys](bugs/implicit-seal-revives-keys-in-recovery.md) |
| Entries after an unapplied merge | The recovery stopped; the export and the collector dropped them | [Missing writes and deletions](bugs/entries-after-unapplied-merge-ignored.md) |
| A write batch raises the deduplication horizon | The collector skipped batches | [A false report](bugs/expired-range-deletion-was-reported.md) |
| An upload's progress marks | The removed copy stopped at them | [An unchecked last copy](bugs/removed-copy-missed-large-upload.md) |
| A span recovery or expiry in the tail | The export keeps the earlier writes | Intended: the cluster can repeat either |
| An expiry keeps the version cache, and an import drops it | Only in appearance | A removal only lowers versions, and marks the cache inexact |

## Options

| Question | Option | Outcome |
|---|---|---|
| How a consumer must decide | An interface with a method for each effect | Rejected, although the compiler would check it: 15 effects and 8 consumers make 120 methods, most of them empty |
| | A linter for sum types | Rejected: `go test` would pass without it |
| | Type switches, and a syntax test that each names all effects and has no default | Chosen. Effects that need nothing share one case. |
| Where effects come from | Each rule of `Apply` returns them | Rejected: a proposer needs them before apply, for write holds and conditional writes |
| | A difference of the two states | Rejected: a replaced span and a deleted one look alike, and a large manifest makes it slow |
| | `ListEffects` declares them, and only the seal is derived | Chosen. The seal is the one effect that depends on the state, and the one that was missed. Tests compare the declaration with the difference at every entry. |
| Write batches | An effect for every replica too | Rejected: a slice of writes for each entry on the hottest path. A replica calls `ApplyWriteBatch` as before, and that code is unchanged. The replay calls the same function. |
| After an unapplied merge | Merge with the local frozen replica | Rejected: a detached copy has none, so a second method would still be needed |
| | Continue with a guessed, wider state | Rejected: its generation is unknown, so it refuses the next upload, and then a snapshot's barrier blocks every deletion |
| | Count later entries as accepted, except repeated ones | Chosen as the default. A recovery skips the merge or fails, as it did. |

## Cost

A command takes about 0.15 µs more: decoding and applying a seal took 1.59 to 1.62 µs before and 1.67 to 1.85 µs after, with its assertions, in three runs on a busy machine.
The estimate of 200 fewer lines was wrong. The consumers shrank, but the effects, their declarations and the explicit cases add about 400.
