# A Python scan of several pages failed after the main thread had ended

Found by a model-run test on real processes.

**Symptom.** `RuntimeError: cannot schedule new futures after interpreter shutdown`, in a thread that outlives the main one.

**Cause.** The scan fetches its next page in a `ThreadPoolExecutor`, which accepts no work from then on. No other call uses one.

**Fix.** It then fetches the page itself.

The same executor broke forks. A child that continued a scan waited for ever for the missing thread, and workers that were forked during the hidden fetch could not use gRPC. A fork now waits up to 5 s for that fetch, and a child fetches its pages itself.

**Tests.** `test_scans_of_several_pages_work_after_the_main_thread_and_at_exit`, `test_child_that_is_forked_during_a_scan_continues_it`.
