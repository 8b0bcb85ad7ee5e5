# One user's consumer names hid another's lag

**Found by** a model-run test of rights, on real processes.

**How it showed.** After 2,100 short reads under different names, a consumer of another feed was missing from `feed list` and from the lag metric.

**Cause.** The table of 2,048 consumers dropped every new name once it was full.

**Fix.** A full table evicts the entry with the least lag, from the feed and then the prefix that have the most entries. A limit for each feed was rejected: it multiplies the metric's series by 16, and does not separate the users of one feed.

**Test.** `TestManyConsumerNamesHideNoOtherConsumer`.

**Cost.** While the table is full, a new name takes a pass over it.
