# Batches that waited for a cold key blocked hot reads

Found by a model-run check of the clients.

**Symptom.** With the bucket down, 64 `BatchGet`s of 30 hot values and one cold key made the hot reads of other gRPC and RESP connections fail for lack of memory.

**Cause.** A batch kept its finished values until its slowest key ended.

**Fix.** After 250 ms, and only while others wait, a batch drops its values and reads them again once its slow keys have ended. A later write of such a key waits for that. A scan returns the page that it has after 250 ms.

**Rejected.** Failing the slow keys at once would fail batches in every leader election. A first version let a batch keep its values in its last second, which starved the repeated reads of the others; it now ends its slow keys then.

**Cost.** Under memory pressure values are read twice, and the slow keys of a `BatchGet` get up to 1 s less.

**Tests.** `TestBatchesThatWaitForAColdKeyDoNotBlockOtherReads`, `TestRepeatedReadsKeepTheOrderOfEachKey`.
