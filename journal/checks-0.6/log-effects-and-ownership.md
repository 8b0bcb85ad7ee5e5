# Check of the log interpreter, the assertions and the ownership fixes

A model that had not written this code read it, and then tried the cases below.

## Finds

- [A table that 0.5 had misnumbered kept missing range deletions.](../bugs/stored-deletion-number-revives-keys.md) The changelog also lacked the operator's step.
- [A copy took its original's token for that of a lost history,](../bugs/lost-history-hides-later-copy.md) and displaced it.
- Limit 5 of the fault model named only a voter that was down since before a move. Any voter that has not reached the copy will do.

Both bugs were shown in directed cluster tests, not on real processes.

## On real processes

| Case | Result |
|---|---|
| A proxy cuts off a leader at its entry for a feed's start, a snapshot's barrier or an import's end. It appends puts, the others delete and overwrite those keys, change leaders 12 times, store a point and are lost. | 0.5 revived both keys in all three cases. 0.6 asked for `--uncertain-keys` in all three, and `drop` gave the right contents. With the cut before the entry, both releases were right. One run each. |
| The fixtures of 0.1 to 0.5, on nodes built with the exhaustive assertions | All pass |
| Random operator commands against an exact model, in an upgrade from 0.5, with the exhaustive assertions | 393 steps, with 28 splits, 10 merges, 27 span recoveries and 9 wipes: no difference |
| The same with retention, and chained runbooks, with the production assertions | 330 and 210 steps: no difference |
| The old directory of a confirmed move, beside a new voter | No old value |

18 simulator seeds of rollbacks, copies and catch-up passed after the fixes.

## By reading

No legal state was found that trips a production assertion. Every writer of `Pending` and `OpenGeneration` was compared with `checkPendingCount`, and every edit of a hot list with `checkEviction` and `checkDeletionNumbers`. Release 0.1 already sorted pending pairs in a merge.
The other edits that outlive a snapshot's installation set no deletion number, or compare the load count. Every caller that asks for the routes of a span follows the pages.

## Changed tests

| Test | Judgement |
|---|---|
| `TestFaultModelLimitWrongClockOrdersHistories` | As strict for the new behaviour. The exit without a witness has its own test. |
| `TestClaimsOfIdenticalCopyDoNotStopLaterMove` | As strict: the pause favours the copy, and the assertions are the same |
| `TestSlowFollowerShedsReplicas` | Was weaker, since its first step could take 5 minutes. That now has 45 s. |
| `TestVerifyFindsAndReplacesOverwrittenLog` | As strict: the former damage is now overwritten, and both kinds are tested before a shutdown |
| `TestRollingUpgradeRefusesPreviousReleaseOnceFinalized` | As strict. The upgrade package tests the other refusal. |
| `TestClientWithoutRecordsRevivesNoKey` | Stricter |
| The migration test | It had the only check that a cluster from before version 4 refuses an import. `TestImportNeedsHistoryOfDeletions` restores that. |
| The seven deleted tests | Two concerned stored imports of 0.4, and have successors. The others concerned only running programs of 0.4. |

## Not tried

The compaction's race itself on real processes, since its window needs a hook; a lost history on real processes, or with five voters; entries after an unapplied merge on real processes; routes above 64 MiB on real processes.
