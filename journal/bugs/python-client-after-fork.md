# The Python client hung or crashed in forked workers

**Found by** two model-run tests of `multiprocessing`.

**How it showed.** With a client open in the parent, workers that created their own ended with SIGABRT, or hung beyond their timeout.

**Cause.** A child inherits gRPC's state without its threads.

**Fix.** Before a fork, the package closes its channels and waits until gRPC's threads have ended; parent and child reopen them at their next call. If a call or feed is in progress, or one starts meanwhile, the fork proceeds at once, and calls in the child raise an error that names `spawn`.
The client no longer has Python threads, so it also works at exit, and a dropped one leaks none. It asks the channel for its state, through an attribute that grpcio does not document; CI tests the lowest and the newest version.

| Tried with grpcio 1.74 and 1.78 | Result |
|---|---|
| An open channel, without the polling threads | Every child hung |
| Closing just before the fork | Nearly every child hung, since the shutdown is asynchronous |
| Closing, and sleeping 0.2 s | 12 of 12 worked, but that is a race |
| Waiting for one listing without gRPC's thread names | A model-run check found 1 of 4,400 children hung on busy CPUs. A listing can omit threads while others end, and a new thread has its creator's name. Now two listings must match the kernel's count, with all native threads asleep; none of 26,000 hung |
| `GRPC_ENABLE_FORK_SUPPORT=1` | With an open channel, the program did not finish |

**Cost.** The first fork after a call takes about 1 s. Without /proc, a child that is forked after any call gets the error.

**Tests.** python/tests/test_processes.py.
