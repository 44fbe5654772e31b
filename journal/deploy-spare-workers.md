# Spare workers

## Problem

Generation needs five operators, and guests came only from other groups of the shard. A shard with one group, or a plan with five operators,
was accepted and then stopped seconds after one failure.

`bulwark bench --groups G --shards G --rate 25G --duration 20`, seeds 1 to 3, with one worker of each group killed at 2 s. Old and new ran
alternately on a busy machine, the new one as a development build. No run had a violation.

| Layout | On time, a3fc69a | On time, 4e44932 |
|---|---|---|
| 1 group | 107 of 493, 107 of 501, 115 of 490 | All |
| 2 groups in 2 shards | 218 of 1,014, 218 of 1,039, 227 of 963 | All |

## Options

None but the chosen one was built.

| Option | Verdict |
|---|---|
| Generate with four parties | Needs another protocol and privacy argument; lowering the degree is forbidden. |
| Guests from other shards | Does not help one group, and opens links between shards. |
| Silently start a second group | Five processes, and it takes jobs, so `--groups 1` would measure two. |
| A spare as a sixth member index | Few lookups change, but every `sender.group == own.group` check, in workers and in the ledger, would admit it as a member. |
| A new variant of `NodeId` | Changes the stored guest lists, seats and every worker message. |
| **A reserved group number for each shard** | Chosen. No topology has that group, so forgotten checks refuse a spare. Stored and wire types are unchanged. |

## The rule for plans

Two groups are not enough by themselves: with operators 0 to 4 and 1 to 5, group 0 has one candidate, and it may be the one that is down in group 1.
So for each absent member the rule counts the eligible workers, less one for each other group. Each serves two groups, and coordinators choose
independently, so twice that count must reach the shard's number of groups. That is sufficient and not necessary: an exact matching would
accept a few more plans, in which a greedy choice can still starve a group.

Later revisions only warn. Refusing would block draining a group for repair, and any change to a released cluster that already breaks the rule.
