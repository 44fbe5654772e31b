# A full link changes no leader

## Problem

With every replica capped at 5 Mbit/s, the leader handed over after 1.3 s in every run, and the followers sometimes elected another. Each late check in the timelines of three runs had crossed such a change: its row was sent again over the full link, or it got a 503 and was repeated.

The leader's round trip to a majority was 100 to 300 ms for as long as the overload lasted. Its followers were idle, and measured a millisecond, whatever their links could carry. Their timeout was 100 to 250 ms.

## The handover

A leader whose own link is capped looks the same from the inside, and must hand over. The missing evidence is what a follower's link carries.

| Option | Result |
|---|---|
| Keep the leader's queue short by pacing its other traffic | Not built. It would also hide a leader with a slow link. |
| Stay if the load has risen, and hand over if the capacity has fallen | Not built. A leader whose link was always the weakest would stay. |
| Pad the followers' probes, so that their limits rise | Not built. With fair queueing, one padded connection delays no probe, while the leader's 50 connections do. It would also load every follower at once. |
| Time a small train of packets | Not built. A token bucket lets it pass at the speed of the wire. |
| **Time a transfer between two followers at a multiple of the leader's rate** | Chosen. One pair at a time leaves a majority undisturbed, and a second pair covers one slow follower. It runs during the second half of the detector's second. |

The first version took 1.5 times the rate of the last 400 ms. It had no handover in ten runs on processes, but one in five of eight runs of the shard simulator: the leader sends in bursts, and 400 ms without one showed half of the link's rate.
The rate now counts from the start of the queue, and the factor is two. Those two changes were not measured apart.

## The elections

The leader now measures its queueing delay every 50 ms, and states it in each message. A follower waits four times that. The leader adds it to its own request timeout, and to the silence after which it suspends replication.
A longer fixed timeout would delay every failover. A connection of their own for heartbeats was not built: they would still wait for one turn of all other connections, which took 100 ms.

One of ten runs still had an election, 0.35 s after the load began, when the queue grew faster than the median of 400 ms. It made no check late.

## Cost

- A leader stays if its link has over half of the followers' capacity.
- The test measures one path, and only what the leader sends. If random loss keeps the connections between followers below twice the leader's rate, a leader that is slow for another reason stays too. A leader whose inbound link alone is full still hands over once.
- Under a lasting overload the test can repeat every 3 s, and fills one follower's link for about 1.5 s.
- A leader that dies while it has a queue is replaced after up to 750 ms.
