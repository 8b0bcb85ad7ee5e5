# A stop or a lost quorum cut an `MGET` whose reply had waited for the client

**Found by** a model-run check of the [fix for slow readers](two-slow-clients-block-large-batches.md), which had caused it.

**How it showed.** A pipeline had a `SET` and an `MGET` of 10,000 keys. While two of three nodes were paused for 12 s, two of four slow clients lost their connection inside the array, and so the reply of the `SET`.

**Cause.** The dropped values were read again like new commands: for 10 s, and only in the first 15 s of a stop. An array that has begun cannot become an error.

**Fix.** Those reads continue until the stop ends all transfers, and an unavailable part is repeated until 30 s have passed without a value, or the client has closed.

**Still open.** A longer outage ends the connection (`TestKnownIssueLongOutageCutsResumedReply`). Waiting without a bound would hang a client that has no timeout.
Keeping the values of a pipeline with writes would let slow clients block all large batches again, and an error as an element reaches redis-py's caller as a value.

**Cost.** Such a reply can stall for 30 s instead of 10 s.

**Test.** `TestResumedReplyOutlastsAnOutageOrAStop`.
