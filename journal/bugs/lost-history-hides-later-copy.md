# A copy took its original's token for that of a lost history

**Found by** a model-run check of [the takeover from a lost history](lost-history-token-stops-cluster.md). No release has the bug.

**How it showed.** The system leader was paused during an undetected rollback, rejoined without a restart, and led again. A copy of all disks was taken, and the original acknowledged a put and stopped. The copy then took over and served the old value, and the original exited at its start (I14).

**Cause.** A token is a writer, which named a process, and a sequence number. The surviving history uses the lost sequence numbers again, so that process's new tokens equalled its lost ones, for as long as the lost history had lasted. The witness's record of those never expires, and is copied with its disk.

**Fix.** A process draws a new writer when it discards a history, and when it takes over from one, as a process from a memory snapshot may.

**Rejected.** Deleting the record after the takeover: the witness learns of that late or never, and a copy from before would keep it.

**Test.** `TestLostHistoryHidesNoLaterCopy` in internal/server/node.
