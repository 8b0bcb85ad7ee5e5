# A disk that was restored with its memory, or confirmed by an operator, lost writes unreported

**Found by** a model-run check of the documented limits.

**How it showed.** During a bucket outage, with one node lagging and the witness down, a node returned on an old copy. Either `/dev/shm` was restored with it, or an operator ran `node confirm-disk`.
Thirty overwrites were lost. After the witness had returned, health was `ok`.

**Cause.** The witness did retire the node, which rejoined within five seconds. Nothing remembered that it had served in between.

**Fix.** The boot history marks each boot that was confirmed without the voters. If a later proof shows a rollback before such a boot, the node writes the file `ROLLBACK`,
and `status` reports `writes_lost` until an operator deletes it.

**Why the loss itself stays open.** The two running nodes hold the same bytes, in memory and on disk, as after a crash at the instant of the copy. In that state two of three nodes must serve, also without the bucket.
No message can tell them apart while the witness is down. The operator's command is by definition a statement in place of that evidence.
When the witness returns, its entries belong to an older term and conflict with writes that were acknowledged since, so replaying them would undo those.

The promises in conflict are "a rolled-back minority causes no wrong answer" and "a range serves while a majority is up": meeting the first would stop every range whose second node crashes while the third is down.
A witness that saved no later position [uses its log](returning-witness-stops-range.md).

**Cost.** One more checkpoint write after such a confirmation.

**Tests.** `TestReturningWitnessReportsDiskThatServedAfterRollback` and `TestFaultModelLimitRollbackWithoutWitness` in internal/server/node.
