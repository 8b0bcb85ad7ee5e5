# Full frames in a large cluster

A stream sends about eight frames per latency in each direction, whatever its rate. A node's packets therefore grow with its clients, and a client's with the nodes.

## Options

1. **Direct.** Every client writes to every node.
2. **Relays** (8629f6d). Nodes form groups of six, and a client sends a group's requests through one member. Relays that serve any node were rejected on paper: they need a stream between every two nodes, which is more than the clients had.
3. **Partitions.** Each client gets the keys of a few replica sets.

24 nodes at 60,000 puts/s each. The first two had 32 clients on 8 machines, so that streams were as sparse as with 96 nodes, and alternated three times for 10 s.
The third had one client a machine, as it would with 96 nodes, in one run of 60 s on the same machines.

| | Direct | Relays | Partitions |
|---|---|---|---|
| Put p50 in ms | 30.6, 30.2, 29.2 | 32.8, 30.6, 28.8 | 17.2 |
| Put p99 in ms | 65, 65, 61 | 77, 68, 68 | 43 |
| A node's client reads and writes per 1,000 puts | 246 to 263 | 96 to 109 | 51 |
| Packets/s from a node | 13,600 to 14,900 | 10,300 to 11,500 | 8,500 |
| Packets/s from a load machine | 32,000 to 34,000 | 5,800 to 6,500 | 6,200 |
| MB/s into a node | 26 | 38 | 25 |

Relays relieve the clients and need no change in the application, but the nodes spend the saving on the second hop. They were removed. They might win with thousands of clients that cannot be partitioned, which was not run.

## By replica set, not by leader

Leaders move within seconds, and a map that followed them would move keys between processes, which breaks the order of a key's writes. A node is in about four replica sets, and splits and changes of leader keep those.
So the map is a snapshot that the application distributes. A map by leader was not measured.

## The load machine's link

With partitions at 105,000 puts/s a node, seven load machines had put p99 of 31 to 48 ms and one 717 ms, while no node was slow. Each sent 49 to 68 MB/s, which is near what a tunnel [carries](peer-links.md).
S2 on request frames cut a node's input from 41 and 42 MB/s to 32 and 34 in two alternating pairs, for up to 0.3 cores on a load machine. Its effect on p99 was within the noise of 10 s.
The guess that the link was the only cause was wrong: a later run had one machine 4 s behind at 45 MB/s. Its system time doubled while its backlog grew, as first touches of memory do in these machines,
and its host took one to two of its cores. The generator now maps its heap in advance.
