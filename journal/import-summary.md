# Counting the rows that an import adds

## Problem

Imported rows become the oldest run, so a load never looks at the stored keys. The summary called a correction imported although the old value stayed.

## Options

| Option | Result |
|---|---|
| The command scans the span | Needs no new method, but sends all stored values to the command, and sees no tombstone. |
| The load counts | A retry after a lost answer finds its own rows, and answers overlap when ranges merge. Exact counts would have to be replicated. |
| Compare after the load | Cannot tell an added row from one that existed, and reads every row back. |
| **A read-only call before each load** | Retries are harmless, nothing is logged, and a dry run uses the same call. The blocks travel twice. |

Each call starts where the last ended, so a row counts once whatever splits meanwhile. A resumed run also compares the parts that it need not load, and reports them as existing.

The leader merges the rows with the stored entries, and stops when those end, so an empty span decodes no block. One day's rows among years of history would read all of that history. Above 128 cold entries for each row, it therefore searches for each key, which the filters mostly answer.

With 3.5 million cold rows on one node, one run each: adding 9,600 rows among them took the nodes 0.05 s of CPU, and 0.03 s with 0.5. Importing all rows again took 3.8 s, against 2.2 s.
