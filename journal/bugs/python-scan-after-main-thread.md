# A Python scan of several pages failed after the main thread had ended

Found by a model-run test on real processes.

**Symptom.** `RuntimeError: cannot schedule new futures after interpreter shutdown`, in a thread that outlives the main one.

**Cause.** The scan fetches its next page in a `ThreadPoolExecutor`, which accepts no work from then on. No other call uses one.

**Fix.** It then fetches the page itself.

**Test.** `test_scans_of_several_pages_work_after_the_main_thread_and_at_exit`.
