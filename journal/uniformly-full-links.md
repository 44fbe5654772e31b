# Telling one slow link from five full ones

**Problem.** A seat was late if a king waited twice as long for it as for a quorum. With every link at 20 to 50 Mbit/s, the simulator evicted a healthy member within 2.6 s at each of six capacities.

**How we knew why.** We logged the kings' waits. The first king receives four messages of 760 kB at once, so its contributions to later batches leave a second late. Three other kings had waits such as
240, 395, 557 and 1,120 ms. A member that is really capped gives the same picture from its own side, and the quorum's wait covers only the first level, since the late seat blocks the others.

| Signal | Decision |
|---|---|
| The quorum's wait, or its round trip | Rejected earlier. A network with 1% loss has the same waits, and there a capped member must still be evicted. |
| A rise of that wait over its recent minimum | Rejected on paper. A lasting overload becomes the minimum. |
| The mean rate of a link over its peak rate | Rejected on paper. Messages that share a link finish together, which inflates the peak. |
| **The bytes that a king receives while it lacks a quorum, over that time** | Chosen |

While a king lacks a quorum, no single seat holds it back. So this rate is at most its link's, and on a lossy network it is that of two to four connections. From it follows the time in which that link would carry
all unfinished batches. A seat that is as fast can have that whole queue, so a late seat must take longer. The rule has no constant.

**That alone passed 9 of 16 runs** (two seeds, 20 to 100 Mbit/s). The others ended an epoch as stalled, since the coordinator's own messages were in the queue. The next epoch's keys then waited behind the old
one's messages, and a member was evicted for that. So members report the queue's time in heartbeats, and the stall timeout adds the second longest. It is the value at the last message, because one that grew during
a silence would hide a real stall for ever. All 16 runs then passed, as did every test of a slow member.

**Cost.** Where two members' links are slow, a stall is noticed later, by the time of their queue.
