# Leads in the workers and in sealing

Independent model testers suspected these, or saw them once.

| Lead | Tried | Outcome |
|---|---|---|
| `rotate finish` without the wait signs `input_invalid` for live jobs | A key retired under a live job in the worker tests, with and without restarts | Real after three restarts, and [fixed](bugs/replaced-agent-fails-valid-checks.md). |
| Jobs that are live across an upgrade make new checks get 429 | 40 long jobs whose inputs no replica returns, then new jobs. No upgrade from 1cbca2c was run; its runbook first lets live jobs end. | Such jobs blocked later ones, which is [fixed](bugs/lost-inputs-fill-lease-slots.md) |
| Eviction can remove a running epoch | `more_failed_trials_than_the_ledger_has_epochs_stop_no_job` | [Already fixed](bugs/flapping-member-stops-group.md): at most 16 epochs follow the main one, and a member keeps 32 |
| With several policy sizes, leftovers can displace a pool | Reading only | At most seven ended epochs are kept. The largest policy needs about 2,100 blocks, so their leftovers are below 15,000 of the pool's 60,000, or 20,000 on loopback. |
| On a 50 ms network, a throttled coordinator expired 18 of 500 jobs | The simulator at 50 ms, with every coordinator at 5% to 30% of a core | Not reproduced: no job expired or was refused. At 20% and 30% a coordinator can keep its role. Real processes were not tried. |
| A blocked lease never moves while commits are slow | Leases of 3 s in the worker tests | Real, and [fixed](bugs/blocked-lease-never-lapses.md) |
| `each_lease_answers_one_of_the_waiting_polls` fails after a stall | A delay of 900 ms between its jobs | Real: a lapsed lease answered the next job's poll. The test now renews its leases, and passes with that delay. |

## Leads of 28eb9ef9

The tests use the worker's state machine in virtual time, unless a row names processes. Each test of a fix failed without it.

| Lead | Outcome | Test |
|---|---|---|
| A guest never frees another group's generator | Real, and open. It keeps up to two for each group of its shard, whose memory was not measured. Dropping them after 1 s of silence was undone: an independent model tester paused a group for 1.5 s, whose next batch then stalled and cost its healthy guests their seats. The guest must tell the coordinator. | `former_guest_keeps_no_generator` |
| A restart during a member's trial marks the new boot as slow | Real if the restart is faster than a suspicion, and it cost the member 10 s. A trial is now evidence only about the boots that it has seated. | `restart_during_a_trial_does_not_make_the_new_boot_slow` |
| Two members that are 35 ms further away never become ready | Real, and the intended eviction: they hold no blocks, and no job is late. Seating them would let a delay of that size slow every lease, which is why [heartbeats are timed](worker-lateness.md#hedging). `/readyz` now names the cause, and the manual the limit. | `two_distant_members_are_unready_for_that_cause_and_delay_no_job` |
| [STALL10](bugs/restart-of-third-policy-holder.md) with a key instead of a policy | Refuted: its fix covers both | `restart_of_the_third_member_with_a_banks_key_costs_a_job_one_lease` |
| A member that is cut from its group stays ready | Real, since it never learns that its blocks are used. It is now ready only with two live peers. | `member_is_not_ready_while_it_is_cut_from_its_group` |
| `worker_rounds` is stale after a peer's restart | Refuted on processes. Three members each lost their sockets without a reset, for 0 and 1 s. All 360 later checks succeeded within 96 ms. | None |
| `worker_rounds` is stale after a silent drop | Real on processes, if only idle connections are dropped: 3 of 60 checks got 429, and with two members down one took 2.5 s. Release 28eb9ef9 sent rounds beside heartbeats, and lost nothing. The connection now gets a probe after 0.4 s without a write, which costs a group 50 small packets a second. It is then never idle, and all checks of both cases succeeded within 50 ms. | `dropped_idle_connection_for_rounds_is_found_before_a_lease_needs_it` |

A worker still writes its key share, registration and seed tables on its protocol thread, without a timeout. A hung write is then a pause: its peers replace it, and `/readyz` does not answer. The fault matrix has a cell for each file.
