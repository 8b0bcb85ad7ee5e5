# Each queued write of a key waited for disk space by itself (fixed)

**Found by** a model-run test at the disk limit. Of a `Writer`'s 60 atomic writes of one meter, 4 got `ErrDiskLimit` within the promised 5 s, 24 later, and 32 `ErrUnavailable`.

**Cause.** A write waits 1 s for space, and a key's conditional and atomic writes run one after the other.

**Fix.** A write that has waited behind one that ended at the disk limit is sent once, and that refusal is final.

**Test.** `TestWritesOfBusyKeyShareOneWaitForDiskSpace`.
