# A late put of the owner record looked like a rollback of the bucket

**Found by** a model-run test on three processes behind a faulty proxy.

**Symptom.** One put of `owner` stores an empty object, and the put that repairs it is delayed. 40 s later another put stores an empty object, and the delayed one arrives. Uploads and eviction stop until `tierkv bucket accept`.

**Cause.** Both empty objects have the same ETag, so the delayed put's condition holds, and the token goes back in the right bucket.

**Fix.** A record says whether it replaced a damaged one. Only such a put can succeed late, and its token is no evidence of a rollback. A copy taken in the 2 s in which that record is current goes unnoticed.

**Rejected.** Remembering those tokens in memory misses the puts of the previous system leader. A newer token in a backup slot proves nothing, since the slots' puts are unconditional and can reach a copy.

**Test.** `TestLatePutAfterTruncatedRecordsIsNoRollback`.
