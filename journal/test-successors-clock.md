# Successors of 1ae7cd0's tests of ledger time

These tests required a time while no three running clocks agreed, which [can permit a late success](ledger-time-needs-three-clocks.md). Each successor keeps the faults, requires that there is no time, and
then that the right time returns with three agreeing clocks.

| Test of 1ae7cd0 | Successor |
|---|---|
| `a_paused_majority_continues_although_its_clocks_disagree` | `a_paused_majority_waits_until_three_clocks_agree` |
| `a_shard_continues_when_all_clocks_step_at_once` (an expected failure) | `a_shard_whose_clocks_all_step_waits_until_three_agree` |
| `a_leader_without_ledger_time_hands_over` | Its faults: `a_shard_with_two_wrong_clocks_resumes_when_its_stopped_replicas_return`. The handover: the same name, with two replicas cut from the leader instead of stopped. |
| `the_offset_survives_disagreement`, `slow_peers_that_disagree_leave_ledger_time_running` | `ledger_time_ceases_during_a_disagreement` |
| `one_message_reveals_a_pause_that_stopped_both_clocks`, `the_messages_of_one_fast_peer_do_not_advance_ledger_time`, `unconfirmed_steps_of_two_peers_do_not_advance_ledger_time`, `slewing_one_of_three_clocks_does_not_advance_ledger_time` | The same names |
| `a_message_time_omits_unconfirmed_gaps` | A message's time no longer moves its receiver's: `unconfirmed_steps_of_two_peers_do_not_advance_ledger_time` |
