# A failed node with a blocked log did not exit

Found by a model-run check of the fixes of replication.

**Symptom.** Standard error was a full pipe when a flush got a disk error. The process stayed, kept its leaderships, refused their writes and passed its probes.

**Cause.** The final error was printed synchronously, and a failed node stops only when its process ends.

**Fix.** The final error goes through the log queue, for which an exit waits at most a second.

**Rejected.** Stopping heartbeats and listeners first would still leave a process that no supervisor restarts.

**Cost.** With a blocked output, the final error is lost. The exit code remains.

**Test.** `TestFailedNodeExitsWhileErrorOutputIsBlocked`.
