# Faults at high load on 24 machines

## The question

Are the causes that one machine showed ([a zone's return](zone-return.md), [a power loss](power-loss-recovery.md), [retries](overload.md), [leaders](leader-balance.md)) those of [what 24 machines showed for 0.4](scale-out.md#6-twenty-minutes-on-24-machines)?
One machine cannot tell: its nodes had one CPU or less, shared one disk, and lost no cores to a host.

Release 0.4 (`8c686dcd`) and `c829263a` run the earlier schedule on the same machines, each with its own load generator: twelve minutes without a fault, a zone's loss and return, and a power loss of all nodes.
The earlier run's size is kept, since a smaller one had not shown the episodes without a fault: 24 nodes of four cores, 12 load machines of six and 26 bucket machines of two.
The local cases M2 and M3 pass only in part, so the new build is not expected to meet the targets.
