# Writes failed with `ErrDiskLimit` just after a restart

Found by a model, when another change shifted the schedule of `TestWritesAtLimitWaitForUploadOfManyObjects`.

**Symptom.** On 3 of 61 seeds, a put at the disk limit failed after 1 s instead of waiting for the first upload.

**Cause.** The 20 s in which a node expects an upload began only at a tick that found it below its limit. Two nodes had no such tick between their start and the put.

**Fix.** The period also begins with the node's start.

**Cost.** If the bucket answers but stores nothing, writes to a node that starts at its limit wait 20 s before they fail, as on a node that reaches it later.

**Test.** `TestWritesWaitOnNodeThatStartsAtItsLimit`.
