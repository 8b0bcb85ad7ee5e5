# After a restart of all nodes, the first ones to be ready won most elections

**Found by** the runs on 24 machines, where nodes led 0 to 6,153 ranges 35 s after a power loss. A model-run test of 24 local nodes repeated it.

**How it showed.** The busiest node led twice its share. At 60% of the peak rate it stayed overloaded, with a p99 of 5 to 7 s, until placement had moved those leaders.

**Cause.** A range's voters campaign 150 ms apart. Thousands of elections take seconds, and so do the differences between the nodes' starts and confirmations.

**Fix.** A node with over 300 replicas leaves each range's first election to the voter that it last voted for, or without a vote to the first in the usual order. It waits 0.5 ms for each replica, and at most 2 s, from the moment when it could campaign.
The wait ends if that voter says that it does not campaign, or shows a shorter log. Only timers change.

**Cost.** If a node stays down in a restart of all nodes, its ranges wait up to 2 s longer. Nodes of release 0.4 do not wait, so in a mixed cluster they win more elections: 1,177 instead of 375 in one run.

**Tests.** `TestFirstElectionsAfterRestartPreferFormerLeaders` and `TestFormerLeaderWithShorterLogDelaysNoElection` in internal/server/node.
