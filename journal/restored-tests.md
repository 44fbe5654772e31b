# Tests that were weakened, and are restored

A model's review compared the tests of 1ae7cd0, 28eb9ef9 and later commits. These are its finds outside the scheduler.

| Test | It had come to accept | Now |
|---|---|---|
| The three tests of P8 under overload in `tests/test_load.py` | Any share on time, and a skip | A mark accepts at most a tenth late (half on the saturated host, as its bug has shown), of a minimum number of jobs. Nothing is skipped. |
| P8's exception in the manual | Any full links | Its former wording: every worker's link |
| The promise check's current book | A later book or outage for every job after a run's first fault | Only if the audit logs also show a second collection of that job, or have no evidence on it. `P11 later book in the only collection` is the planted violation. |
| `new_copy_of_a_book_that_a_sibling_has_replaced_needs_a_confirmation` | A wait for the sibling | No wait. It passed 20 of 20 rounds, and no check was declined in 40 more that paused the first agent once it was ready. An agent has since begun to report a new book at once, which probably closed the race. |
| `charge_covers_no_deadline_between_those_of_its_contributions`, and the test of a fence of very many budgets | They asserted their bugs | Each is an expected failure, beside a test of the part that holds |
| `agent_that_installs_a_removal_before_the_replicas_accepts_checks`, `checks_go_ahead_at_the_last_bank_that_lacks_a_replaced_agent` | Any status but 202; any 424 | Only the 503 of that bug |
| `lossier_members_of_a_lossy_network_are_replaced_and_return` | Any refusal | Only the seat satisfies the mark, as at 1ae7cd0: in one of eight seeds the scheduler refused jobs before the fault began. Such a seed fails the test once no seed shows the seat. It still stops at the first seat, since a seed takes 8 s. |
| The simulator's P5 | One key for each group index of an heir | Every listed key is compared, an imported one with its source shard's |

The two weaker PostgreSQL tests needed nothing: an ID that is cast to text [is refused](bugs/postgresql-numeric-id-cast-to-text.md), and what remains of the wrong unit [has an expected failure](bugs/branches-of-one-table-share-a-mean.md).
