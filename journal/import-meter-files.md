# Importing files as utilities export them

## Problem

Each of three real exports needed a script before `import run` took it, and one in local time lost an hour silently. The layouts below come from public samples and from the parsers of Green Button CSV (United States), ESB Networks (Ireland), Fluvius (Belgium), Wiener Netze (Austria), Datadis (Spain) and NEM12 (Australia).

## The repeated hour

| Option | Result |
|---|---|
| Always the earlier or the later instant, as time libraries do | Two readings get one key, which is the bug. |
| A switch that flips when the file's time goes back | Fails if meters or registers alternate, which most exports do. |
| The first row of a key is the earlier one | Swaps the hours of a file with the newest row first. A missing reading moves its twin by an hour. |
| **Defer the hour's rows, and decide for each series at the file's end** | Takes both directions, gaps, and files sorted by the local clock. It refuses what it cannot decide. |

A series is the key with a constant for its local times. The deferred rows go through the external sorter, since one daily file of a million meters has nine million of them.
Each `time` filter has its own order, because the interval from 02:45 to 02:00 starts in one occurrence and ends in the other.

The first design took the hour as half-open. Files that label intervals with their ends on the old clock repeat 03:00 instead of 02:00, and two equal rows at 03:00 would again have counted once. So both ends belong to the hour.
In spring those files have 02:00, which does not exist. Accepting it always would merge it with 03:00 in files that pad the missing hour with zeros, so it needs `time end`.

## Without a zone

| Option | Result |
|---|---|
| Count the repeats in the summary | A warning; the hour is still lost with exit code 0. |
| Require a zone for every time without an offset | Breaks every command of 0.5 on files in UTC. |
| Refuse every repeated row | Breaks overlapping exports, which 0.5 documents. |
| **Refuse a repeat at an hour that some zone repeats** | From 2000 to 2029, all inhabited zones together repeat 1,075 hours, ends included, which is 0.4% of them. 63 zones cover those. |

The check reads the digits of the key, and runs only for duplicates. It thus costs nothing otherwise, and also covers `{{time|digits}}`.

The zone rules come from Go's `time/tzdata`, which is used if the host has none. A copy of the database in the repository would be the same on every host, but would go stale unnoticed.

## Guessing

A guess is made only where a wrong one fails loudly.

- Ten digits can be Unix seconds, `yyyymmddhh` or `yymmddhhmm`. Plain `time` takes them only if neither date is valid.
- `1.234` can be either number, so the decimal comma and grouping are arguments.
- Skipping a fixed number of last lines would drop a reading from a file without the footer. `--footer` names its text, and a valid row below it is an error.
- An empty extra field after `x,2,5` may be a trailing delimiter or an unquoted decimal comma. It is accepted only if no two neighbours can form a number.
- An unknown NEM12 record stops the run even with `--max-rejected`: it may be a damaged record 200, whose days would go to the previous meter.

Scaling multiplies decimal digits, since 1.005 times 1000 is 1004.9999999999999 in binary.

## Several runs

`--keep-open` needs no new stored field: the run clears its hash from the open record. Alone, that would have lost the refusal of repeats for all runs but the last, so that a script with `--allow-deleted-keys` that is started twice would revive keys. Each run therefore also stores a finished record of its own.

## Checks

The London and UCI samples import without a script, and London's 348,041 readings sum to the exact total in Wh. Three public NEM12 layouts import too: with records 400, without a header, and padded by a spreadsheet.
Of 151 variants of two files, two kinds needed a change. Lines that end with only CR were refused. A blank meter column gave keys such as `m//20130101000000` with exit code 0, and is now an invalid row.

## Speed

3.5 million rows into `tierkv dev` with one node, all on two cores of a machine with a load of 45 to 90. The figures are CPU seconds of the command, lowest to highest of three alternating runs, or six for Parquet. The nodes took 2.8 to 5.8 s in either release. A file of 96 rows takes 0.05 to 0.07 s in every format.

| Input | 0.5 | Now |
|---|---|---|
| Sorted Parquet | 3.0 to 3.6 | 3.2 to 4.1 |
| CSV of keys and values | 3.1 to 3.4 | 3.7 to 3.9 |
| JSON lines | 5.8 to 7.1 | 4.7 to 5.6 |
| CSV with `time` and `number` | 7.0 to 8.9 | 3.6 to 5.9 |
| CSV with a zone, `join`, a decimal comma and `scale` | | 7.0 to 7.3 |
| NEM12 | | 5.9 to 6.7 |

The runs differ by more than the releases do, except for templates with times. With the nodes' share, sorted Parquet ran at 360,000 to 530,000 rows/s per core, and 0.5 at 420,000 to 500,000, so the target of 500,000 needs an idle machine to judge.
The worst input was a file of 200,000 meters for the four hours around the autumn change, with 17 s for 3.2 million rows, since a deferred row is built three times and sorted twice. The JSON library's check of a number took 15% of the command's time, and was replaced.

## Not built

ZIP archives and workbooks are refused by name. Green Button XML, NEM13, EDIFACT, month names in other languages, and values from a file's preamble are not read.
