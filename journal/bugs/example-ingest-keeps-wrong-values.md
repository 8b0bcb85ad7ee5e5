# ingest.py failed on a correction, and kept an old state at a change of offset

**Found by** a model-run test of a utility's billing.

**How it showed.** A reading and its correction in one batch failed every attempt. `02:45+02:00` beat the later `02:00+01:00`. A correction missed the state, a repetition undid it, and a report on an open pipe waited for 1,999 others.

**Cause.** The version was the unchecked text of the time, and the history a plain put.

**Fix.** Times become UTC. A reading is stored only if absent. Otherwise the script reads it, and a new value replaces it and the state of that time conditionally. The reading lists the values that it replaced, so their repetitions are ignored.
An invalid line is reported, the others are stored, and the exit code is 1. A batch is the input that has arrived.

**Rejected.** Letting the last report win: a repetition undoes a correction. A revision number: the reports have none, and neither has imported history.

**Cost.** A repeated report takes three more calls. A correction back to a replaced value cannot be told from a repetition, and is ignored.

**Tests.** python/tests/test_examples.py.

A later test sent a repetition and a correction of an imported reading to two processes, and the state kept the replaced value in 235 of 500 meters. The correction had read no state, so it wrote a newest-wins put, which the repetition's equal version made a skipped one. It now writes on the condition of the state that it has read, unless that is newer (`test_ingest_keeps_a_correction_beside_a_concurrent_repetition`).
