# A write that damaged checkpoints refused blamed the uploads

**Found by** a model's reading of [the fix for `status`](status-ok-with-damaged-checkpoints.md).

**How it showed.** With erased checkpoints on a majority and nearly empty disks, a put failed with `disk limit reached: uploads must free disk space first`. No upload ends that refusal.

**Cause.** Such a node reports itself as at its disk limit, so that no write counts on it. Its heartbeat did not say why.

**Fix.** The heartbeat has a flag, which 0.4 ignores. If the live members with intact checkpoints are no majority, the refusal names `checkpoints_erased`.

**Not changed.** The status is still that of `ErrDiskLimit`, and its name begins the message. It is the refusal that every client ends after 1 s as without effect; a retryable one would last until the deadline, and clients of 0.4 know no further status.

**Cost.** None: the flag is omitted while it is false, and read only for a refusal.

**Test.** `TestRefusalNamesErasedCheckpoints`, in which only the followers are damaged.
