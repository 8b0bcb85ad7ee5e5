# The simulator took a documented refusal for a failure (fixed)

**Found by** seed 49857 at `cb28d9f6`.

**Cause.** Half of the seeds recover ranges with `--uncertain-keys drop`, which is refused if an atomic write could remain in part. The simulated operator expected every recovery to succeed at once.

**Fix.** After that refusal it repeats the command with `keep`, as the message says. The checks of key groups then excuse no dropped put, so they would notice if the refused command had dropped one. The seed passes at that commit with this change.

A second model reviewed the change. The data checks are as strict, but a refusal without cause would now pass; the directed tests of `drop` cover that. The seed's next recovery uses `drop` again, as that review asked.
