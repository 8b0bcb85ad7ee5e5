# Deleted log files

**Problem.** Deleting `wal/*.log` under all running nodes left `status` ok, and every node retired at its restart. So did deleting all empty files, which include the bounds.

| Option | Judgement |
|---|---|
| Exit on a missing file | Destroys the only remaining copy, on all nodes at once. |
| Other file names | A new format, and no help against a cleaner that selects by age. |
| Write all state again from memory | The checkpoint store keeps no values in memory. Used only for an emptied WAL, through the flush that bounds its size. |
| Keep each segment open, and copy it back | Chosen: one mechanism for both logs. |

The check opens each segment by name and reads 12 bytes. A listing would miss a rotation, which creates a new empty file, and a size would miss a truncation,
since the next write extends the file again. It took 0.32 ms for 32 segments on a busy machine, every 2 s. The writer takes one more mutex for each group.

Emptied checkpoints cannot be restored. Such a node reports to its peers that it is at its disk limit, which refuses writes without an intact majority and starts uploads.
It keeps replicating, so that restarting one node at a time rebuilds the cluster without a loss.

**Lost bounds.** Consecutive record numbers show that no middle segment is missing, but not that the oldest is present. Each group therefore ends its padding
with the first retained number, which readers of version 1 ignore, and an idle log writes an empty group after a truncation. A log that has also lost its newest segment
equals an old copy, which I11 and I13 detect.
