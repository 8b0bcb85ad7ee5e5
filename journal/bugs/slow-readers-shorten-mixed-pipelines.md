# Slow readers limited other clients' mixed pipelines to 32 writes a round

**Found by** a model-run check of the [write budget](slow-readers-hold-write-budget.md).

**How it showed.** Four pipelines with unread replies held the budget at 256 MiB, and 4,000 conditional writes of another client took 125 rounds.

**Cause.** A part reserves for all its writes before anything is known about its client.

**Fix.** A quarter of the budget has to be earned. A connection's share of it doubles after each part that lacked room, and ends once its output has waited 20 ms for the client. A slow reader thus holds about as many writes as its socket has replies for, and a prompt client reaches whole parts in 8 rounds.

**Rejected, not run.** Giving each part a fraction of the free budget still shortens all parts once there are 17 slow ones. Taking back a part's unstarted commands needs their input parsed again, including commands that change the session.

**Cost.** Without slow readers, the fourth concurrent long pipeline of a new connection takes those 8 rounds too.

**Test.** `TestSlowReadersDoNotShortenMixedPipelines`. The known-issue test required the first part to be whole, which no fixed budget can give beside any number of slow clients.
