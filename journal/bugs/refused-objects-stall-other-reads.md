# 403 for many objects stalled and failed the reads of other objects

Found by a model-run check of the [rate limit for refusals](refusals-have-no-rate-limit.md), which caused it.

**Symptom.** A job read 80 archived objects. Cold reads of readable objects took up to 10 s, and some failed with the error of an archived one.

**Cause.** The refusal of 32 different objects in a row counted as an outage. The job's readers then took nearly every probe of the circuit breaker. A lifecycle rule or a denied prefix covers far more than 32 objects.

**Fix.** Refusals hold requests back only if the bucket does not serve its label either. After 32 consecutive failures a HEAD of the label is sent, at most once a second for each priority, and its success closes the breaker. A HEAD works even if the label is archived.

**Rejected, not run.** A larger set of refused names only moves the threshold. Admitting each name once leaves an outage of a bucket with many objects without a limit.

**Cost.** One more request a second for each priority in such an outage. While the label is served, each read of a refused object sends one request, without retries, as in f6a8410.

**Tests.** `TestManyRefusedObjectsDelayNoOtherRead`, `TestRefusedLabelLimitsTheRequestRate`.
