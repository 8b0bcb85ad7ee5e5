# A running node did not recreate deleted ballast files

**Found by** a model-run check of full disks.

**How it showed.** A cleaner of empty files emptied `BALLAST-INODES`. When the file system later ran out of inodes, no node could restart.

**Cause.** `reserveInodes` trusted the list that it had read at the start. `Resize` trusted the remembered size of `BALLAST` in the same way.

**Fix.** Each `Resize` lists both directories and creates what is missing. It still leaves as much space free as the ballast takes, so deleting the ballast to make room keeps working.

**Cost.** Two directory listings every two ticks.

**Test.** `TestResizeRecreatesDeletedFiles` in internal/storage/ballast.

**Later.** That check compared only names, like [that of the table files](running-node-misses-emptied-tables.md), so an emptied `BALLAST` stayed empty. It now reads the size (`TestResizeRefillsEmptiedFile`).
