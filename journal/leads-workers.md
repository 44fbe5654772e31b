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
