# Check of reused extents, whole-block WAL writes and packed blocks

A model-run check by a model that had not written the code. It found no lost, revived or wrong value. It found three faults, all new with the reuse of extents:

- [An older copy of a table file restored only some of its tables](../bugs/older-copy-of-table-file.md). Fixed.
- Plain `cp` of older copies over the intact table files of all nodes destroys the newer tables. In one run 581 of 4,700 reads failed before the ranges recovered; 0.5 passed.
  A table that is neither uploaded nor intact elsewhere would be lost. No node can prevent it, so the manual's step now uses `cp --remove-destination`, which passed.
- A reference that had outlived its table would have read a later table at the same offset, where 0.5 panicked. It panics again. No path to such a reference was found.

## Real processes

Nodes had a disk limit of 256 MiB. Every read was checked against the acknowledged writes. In the first three rows, splits, merges and evictions ran too, and each fault waited for `tierkv_engine_overwritten_bytes_total` to rise.

| Trial | Count | Result |
|---|---|---|
| Power losses of one, two or all nodes, with torn unflushed writes; ext4 and XFS, each with sectors of 512 and 4,096 bytes; half of the runs with moves | 58 losses, 5.4 million writes, 1.9 million reads | No wrong answer, corrupt table or refused direct write |
| Table files or links deleted or replaced by older copies on all nodes, also just before a crash; truncated or overwritten on one; a hard-link copy of a directory; a pause; full disks; all beside `verify` and scans | 15 faults, 750,000 writes | No wrong answer |
| Changes between 0.5 and 0.6 before finalization, with outages, pauses and full disks | 10 restarts of all nodes, 460,000 writes | No wrong answer or corrupt table. Cold reads timed out during the outages and just after them. |
| New keys at full speed, with outages that began while there were spares; ext4 and XFS | 4 outages | At most 88% of the disk limit |
| Time until an evicted value left `tables/` on a busy node | 3 values | 6, 12 and 23 s, within the bound of 30 s |
| Earlier reproductions of disk and storage bugs; random damage; random full disks; an exact model with unusual keys | 16 scripts and 3 loads | All passed |

## Tables

2,555 random tables with 7.8 million rows and 25,592 packed blocks agreed with a sorted list in gets, filter lines and scans in both directions, with pointer checks on.
They had lengths at each boundary from 0 to 514 bytes, 1 to 18 length classes, tombstones, repeated values, all eight delimiters, and writers that were reused after an abandoned table. None had format 4 unless that was allowed.

## Read only

The holds on tables in resumed snapshots, overflow moves, hot compactions, removals and checkpoints; the keys of the page cache; `EraseDeadExtents`.

## Not tried

Interrupted snapshot transfers, removed copies and exports aimed at reused extents; feeds during reuse; a write torn within 512 bytes; Btrfs and reflink copies; processors other than amd64.
