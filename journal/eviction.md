# What a full disk keeps

## Problem
Most GETs of the main job are for state keys. A meter reports every 100 million puts, and a dense node's 3.2 GB of tables hold about 42 million.
The read path, two thirds of it for the bucket, is 17% of a node's CPU.

## Options
| Option | State gets of the cycle that need a GET | Cost |
|---|---|---|
| Oldest first on every replica (`bc0087f`) | 57% by arithmetic | |
| A follower's uploaded tables age four times as fast | 30% by arithmetic | A new leader starts with only the recent quarter. |
| Rewrite each evicted table's overwritten keys into a table that stays | Not built | 40 million state keys take 3.2 GB, all of the space. On leaders only they take 1.1 GB, of the 0.7 GB that data awaiting upload leaves. |

Keeping overwritten keys therefore does not pay on this disk: it would displace newer tables that hold the same keys, need a second rewrite of half the data, and break I2's unbroken suffix.

## Measurement
One run each on [separate machines](peer-links.md) at 400,000 puts/s, GET/s for reads in consecutive 120 s windows:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Oldest first (`81652eb`) | 1,396 | 5,048 | 7,462 | 7,198 | 7,624 | 8,271 |
| Followers first (`96eed00`) | 1,375 | 2,528 | 5,196 | 5,662 | 5,771 | 5,888 |

The gain is a quarter of all GETs, not the 40% that the arithmetic gave. It had underestimated the data that awaits upload, which no replica can evict: leaders' tables grew only from 1.2 to 1.5 GB.

## A smaller backlog
Uploads now start at 25% of the disk instead of 40%, and followers' tables age eight times as fast. In the dense job at 620,000 to 667,000 puts/s on one machine, one run each,
GETs fell from 8,600 to 10,300 a second to about 4,000 after 120 million puts, and were 6,700 after 600 million. The two changes were not separated. A range gets 1.6 times as many runs, each smaller.
