# Review of inputs, receipts, budgets and planned leases

Model-reviewed, by a model that wrote none of the code, at 3e188f2. The changes since a3fc69a were to make sure that no approval is signed from
wrong or missing data. The review repeated each known fault, tried about 130 other inputs against `bulwark up` and PostgreSQL 15, compared every
changed test with its former version, and read three designs for counterexamples.

## Faults found

Each was first seen on a running cluster.

| Input | Result | Fix |
|---|---|---|
| An export that ends in `ORA-01555: …` or `ERROR: …` | Read as a footer; approved | Refuses the book |
| The ID `null`, `nan`, `NaT`, `undefined`, `#NV`, `#N/D` or `Err:502` | Read as a borrower; approved | Refuses the book |
| Zero bytes instead of rows | Approved | 512 in sequence refuse the book. A single one is padding in some exports. |
| The ID `12,34,567` or `` `001002`` | Approved | Folded |
| `COALESCE(SUM(balance), 0)` over `numeric(14, 2)` dollars | Whole dollars read as cents; approved. a3fc69a refused them. | A zero fraction needs a multiplication of that column |
| `+1002`, `+01002`, … for a `bigint` column, and other hyphens for a `uuid`, without a format | Real verdicts after the budget was exhausted | Folded |
| `b_9`, `b.9`, `b--9`, … for a CSV book with `b-9` | `input_out_of_range` shows a customer, on a new budget each | The budget's key is the index's search key |

For the multiplication, a search for `*` in the query's text would miss views, and accept a query that converts only one column. A probe does not
suffice either, since its default minimum is one cent. So the agent reads the plan of a query for each `numeric` column alone. A product inside
an opaque function needs `* 1`, and any product in that plan counts, also one that converts no unit.

## Still approved, or still possible

| Input | Why it stays |
|---|---|
| `B-2` for `b-2` in PostgreSQL, and `1002e0` on a new budget for a `numeric` column | Without a format the query gets the ID as submitted |
| An empty table; dollars in an integer or float column; a function declared with `SET row_security = on` | Only a probe detects them |
| A cut at the end of a line; `(2 rows)` below one row | The file has no control totals, and a footer's count is not checked |
| `b-02`, a Cyrillic `В-2`, `123-456` for `123456`, `$1,002`, `02-Jan`, `b'b-2'`, `b-2_x000D_`, `ditto` | Each is another valid ID. A format refuses them. |
| Fewer than five rows, all with negative balances | They are credit balances |
| A check of `b_9` | Its audit digest is not that of `b-9` |

## The known faults

*Cluster* means that the row's steps ran on real processes during the review, from a script or in the named test. A test *fails on a3fc69a* if it was
run against that binary. For the others, reading shows that the test asserts the opposite of the recorded fault.

| Fault | Result | Seen | Test |
|---|---|---|---|
| Renamed book | Declined at once, at 1 million rows | Cluster | `books_are_switched_under_load…` |
| Damaged, cut or shrunken book; old book | 424 with the cause. With totals no cut approves; without, only one at a line's end. | Cluster | `damaged_or_stale_book…`, `csv_book/property_tests.rs` |
| ID spellings; credits, totals and footers | Declined, or 422 | Cluster | `debt_is_found_under_every_spelling…` |
| Row security; no `$1`; misspelled table | 424, and not ready | Cluster | `test_postgresql.py` |
| Misnamed book or policy | Refused by name, or read | Cluster | `up_refuses_a_misnamed_book…`; **added** `policy_file_is_read…` |
| Replaced agent's policy | 422 | Cluster | `rollout_fails_no_check…` |
| Another ID for one contributor | Refused | Read | `contributor_refuses_every_invalid_header` |
| Edited receipts; variable rate | Refused, or unsigned; stressed. The verifiers and client of a3fc69a accept new receipts. | Cluster | `test_receipts.py`, fails on a3fc69a |
| Unknown parameter | 400 | Cluster | `test_query_parameters.py`, fails on a3fc69a |
| Redundant scenarios | None | Read | `default_policy.rs` |
| Unusable amount; default budget | Costs a unit and names no bank; 5 | Cluster | `unusable_amount_costs_budget…` |
| Operated candidate; contributor down | Sole candidate; refunded | Cluster | `submitter_uses_its_own_group…`, `attempts_while…` |
| Damaged budget store; clock step | Nothing restored | Cluster | `damaged_journal…`; **added** `wall_clock_step…` |
| Forced recovery | New jobs get callbacks | Cluster | `forced_recovery_from_older_disks…` |
| Retention | Keeps undelivered results | Read | `retention_keeps_an_undelivered_result…` |
| Token in an error; core dump; newer key file | None; none; the worker stops | Cluster | `test_arguments.py`, `secrets.rs`, `released.rs` |
| Truncated acknowledged entry | Refused | Read | `peer_messages.rs` |
| Constants of the state machine | Logged | Unit test | **Added** `logged_parameters_decide…`; no test had observed their effect |
| Contradictory transcript | Its own error and counter | Read | `second_transcript_is_refused` |
| Locked table; PgBouncer, `numeric`, `char(n)`, TLS, failover | 16 backends; all work | Cluster | `test_postgresql_connections.py` |

`bench --groups 4 --rate 100 --duration 60`, with a development build at a load average near 100 on 32 cores, had no violation and every admitted
job on time. It refused 23 of 5,915 jobs for overload, so it does not show that every offered job is on time.

## Changed tests

Of a3fc69a's 357 test functions, 57 changed and 11 were removed or renamed. No seed or limit of a fault test changed, and every mutation patch applies.

| Tests | Change | Judgement |
|---|---|---|
| `three_members_evaluate_only_an_unaltered_contribution` | Stock for 33 jobs instead of 32 | As strict: it runs 33 jobs, and three members make no stock |
| The shard tests' `list_leases` | Waits 0 ms instead of 20 | As strict: a waiting poll now continues the previous one, and 0 lists all |
| `running_workers_borrow_a_guest…` | Other operators; also kills the spares | As strict: only the added group can supply the guest |
| `random_faults_keep_every_invariant`, the simulated network, `measure_worst` | Refactored; pings count as probes | The same random draws and seeds |
| `random_applications_give_every_verdict`, the promise and bench workloads | Other variable-rate amounts | Needed for the new policy and field; the same assertions, or more |
| `retention_ends_no_earlier…` | Acknowledges the callback first | Intended; the other case has its own test |
| `a_malformed_positions_file_is_named…` | `book check` instead of a failed `up` | Intended; `up`'s warning has its own test |
| `malformed_cells…`, `test_malformed_amounts…`, `test_replaced_csv…`, `lookups_follow_replacement…` | A bad amount fails one borrower | Intended. The last compares one amount instead of three, which other tests cover. |
| `submitter_avoids_its_own_group…`, `unavailable_and_draining_groups…` | Empty stock no longer permits the own group | Stricter |
| Four removed tests of the budget store | Uptime, refunds and migration tests replace them | As strict, together with the new clock step test |
| `test_default_query_budget…` | Renamed; the fixture sets the budget to 20 | The same body; the cluster tests check the default |
| Two other PostgreSQL tests, and `trace_has_the_rate…` | Renamed | More assertions |
| Three in `single_use.rs` | `ContradictoryTranscript` instead of `NoBlocks` | Stricter |
| `default_policy_consumes…`, `maximal_amounts…`, MPC privacy, `document_verifies…`, `contributions_cannot…`, agent protocol, CSV layouts, TLS modes, node names, invalid plans and faults | More cases, or an exact count | Stricter |
| The others, and seven mutation patches | New signatures, the fourth amount, or context lines | Equal |

## Designs read

No counterexample was found.

- **Receipts.** Both keys depend on the job ID, the request digest and the deadline, so no two applications share coefficients or salts. Every input's
  MAC covers the whole header. Amounts are range-checked before they are committed to.
- **Refunds.** A refund needs a committed time past the last deadline, and `complete_since` is read after the lookup. An answer applies only to the
  exact span that was asked about, so a concurrent retry voids it.
- **Planned leases.** A derived step passes the same guards as a king's: one polynomial and one transcript. A peer opens round 0 early only if all five
  consistency shares agree, and otherwise only among three members that accepted one polynomial; two such sets intersect. Nonces are removed before they sign.
