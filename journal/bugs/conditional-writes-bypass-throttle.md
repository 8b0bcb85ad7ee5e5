# Conditional writes and blocking Go calls ended as unknown in an overload (fixed)

**Found by** a model-run test with seven nodes on one CPU and a timeout of 6 s. No put was refused early, and 48,000 to 194,000 ended as unknown in 20 s.

| Cause | Fix |
|---|---|
| The throttle covered only the class of plain requests. | Each class has one. |
| Blocking calls gave the router no deadline. | They pass that of their context. |
| The searches for expired requests took every turn of a long queue. | The throttle has its own turns. |
| The monitor ran the completers of 200,000 refusals a second. Its ticks came up to 14 times late, so requests left the queue unchecked. | Another task completes them, and the sender checks each deadline too. |

With the first three, conditional writes still had 69,000 to 106,000 unknown outcomes in four runs. With all four they have none, and 99% of the failures are early refusals.

**Tests.** `TestConditionalWritesAreThrottled` and `TestBlockingCallsAreRefusedEarlyInOverload`.
