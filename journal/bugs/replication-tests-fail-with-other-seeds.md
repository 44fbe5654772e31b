# TEST4: other seeds break two replication tests

**Found by** a model's measurements.

**Symptom.** At a uniform loss of 5%, some seeds have an election. In about one seed of 40, a lossy replica leads again after its successor crashes. A third
test, of a saturated host, failed for [another cause](pauses-advance-ledger-time.md).

| Cause | Fix | Failures in seeds 0 to 149 |
|---|---|---|
| A follower sends so few segments in 1.2 s that it often measured no loss, so the leader seemed lossier than its peers | Its limit follows the higher loss of the last 1.2 s and the last 3 s | 7 before, 1 after |
| An election deposed the lossy leader before its handover, so it had no demotion | A leader whose term ends above the loss limit is demoted | 2 before, 0 after |
| A loss that had begun 0.5 s before that election was diluted over the 1.2 s window: 19‰ against a limit of 25 | At the end of a term, the loss since any sample of the window counts | Seeds 351 and 601 failed before, and pass |

Demoting a leader that had been slow for over 400 ms failed: the loss often deposes it sooner.

**Open.** In seed 85, the followers' timeouts end the term without a handover. A retransmission takes 200 ms, so a timeout that tolerates it would delay every failover.
In seed 174, the lossy replica leads again. The guess was that late requests had lengthened the others' timeouts by more than its own extra wait. That defect was real:
a follower now grants a slow candidate's pre-vote only after its own timeout (`a_demoted_replica_does_not_lead_before_followers_with_longer_timeouts`). The cause in the two later seeds that were traced is the table's third.

Seeds 46 and 309 now have the election: three followers wait for retransmissions at once, and the leader has suspended nothing. Its own refusal of the pre-vote could stop that, if a candidate waited for it, which would add a round trip to every failover. That was not built.

**Cost.** After a loss on all links, a leader that stays lossy alone is found up to 1.8 s later.

**Test.** `a_uniform_loss_causes_no_election_with_any_seed` in `crates/consensus/tests/simulation/slow_replicas.rs` is expected to fail.
`a_lossy_leader_does_not_return_with_any_seed` passes. `packet_loss_is_attributed_to_the_right_replica` keeps their former first seeds, 10 and 46.
