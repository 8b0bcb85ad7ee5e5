# A repeated `feed create` left the feed unfinished (fixed)

**Found by** a model-run test, also in release 0.4. The first call ended as unknown while WAL writes stalled. The repeat said "already exists", and no change was recorded until a third call.

**Cause.** The repeat looked the name up before the first call's entry committed, so it drew a new ID, which `serveCreate` refused as invalid.

**Fix.** If the feed of that name is unfinished and has the same prefix, `serveCreate` reports a failed condition. Clients, also those of 0.4, then repeat the lookup and adopt its ID.

**Test.** `TestRepeatFinishesCreationThatCommitsAfterItsLookup`.
