# One busy native thread made forked children refuse all calls (H52)

**Cause.** A fork waits until gRPC's threads have ended. A new thread has its creator's name until it runs, so every native thread that was not asleep counted as gRPC's, DuckDB's too. After one timeout of 5 s, forks stopped checking for 600 s.

**Fix.** A thread with another name that has used 30 ms of CPU time has had time to name itself, so it is foreign. Every fork checks again, with a shorter wait after a failure. Counting only threads that predate the first channel as foreign would have missed a database that is opened after the client.

**Tests.** `test_busy_native_thread_does_not_disable_forks` and `test_forks_work_again_once_another_library_has_closed_its_channel`.
