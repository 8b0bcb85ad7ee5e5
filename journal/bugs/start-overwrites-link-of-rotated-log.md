# A start destroyed the last copy of a rotated log

**Found by** a model-run check of the logs' second hard links, on real processes.

**How it showed.** On all nodes, each WAL segment was deleted and created again empty, as a log rotation does, just before a crash. The links had the writes before the start, and not after it. All nodes retired.

**Cause.** A start restored only missing names, and renewed all links from the named files before it had replayed them.

**Fix.** An empty file gives way to a link that has content. Links are renewed only after a successful replay, so a retired directory keeps them.

**Cost.** A start opens each segment once more.

**Test.** `TestSyncedRecordsSurviveRotationAndImmediateCrash` in internal/storage/wal.
