# A shard's restart or restore revived expired holds

Found by an independent model tester, as two regressions of [the expiry clock](../expiry-clock.md).

**Symptom.** Holds expired while their shard was stopped, and rivals were approved in another shard. After the restart the holds were back, and could be funded. A restore from a backup likewise revived the holds that had expired since.

**Cause.** An agent counted time that the shard later reported as a gap, so a claim's time went backwards. It extrapolated a silent shard's clock without a limit, and a restored shard lacks the intervals that its lost entries had measured.

**Fix.** An agent extrapolates by at most two refresh intervals, so a hold counts through a stop. It also merges each directory's clock with the former one, and closes the gaps over time that it has counted.
Counting the time since a backup as elapsed was rejected: wrong clocks at the restore would end holds and retention early.

**Tests.** `an_extrapolation_ends_while_the_shard_is_silent`, `a_restored_clock_undoes_no_counted_time`, `an_extrapolation_across_a_step_counts_once`. They test new functions, so they were not run without the fix. Both of the tester's scripts pass.

## After a restart of the agent too

**Cause.** The merged clock was only in memory, and an agent that started during a stop judged that shard's claims by the other shards' clocks.

**Fix.** The keeper now merges the clocks, stores them in each frame of its file, and fetches its siblings' after a join. It also keeps a retired shard's last clock, since the heir's gaps revived holds in the same way.
Format version 2 of the file was not yet released, so it gained the field.

Stored clocks alone leave the wrong approval: a file can be lost or a second old, and an agent that is cut from the shard lags its sibling. So a funding needs the claim to be unexpired by the replicas' wall clocks, which bound what any agent has counted.
A state `Expired` in each claim was rejected: it is removed a minute later, and a restored shard then returns the claim.

**Tests.** `holds/expiries.rs`. Its six passing tests failed with the stored clocks, the retired clocks and the new test of a funding disabled. On processes, a restore of the shard with a restart of every agent gave 200 for the funding before the fix, and 404 after it.

**A regression**, found by a model tester: after a stop, an overdue claim blocked the funding of a smaller renewal. It has [its own entry](renewed-hold-unfundable-after-stop.md).

## Holds outlasted their time to live

A model tester saw a hold count for 44 s too long after a stop. A review found two causes, and a hole in the argument that no fix exists.

| Cause | Fix | Test |
|---|---|---|
| A claim did not store its arrival, so it was extended by any gap in the 60 s before its deadline | It stores its timeout | `hold_from_after_a_gap_ends_in_time` |
| A running agent had measured the stop, and counted only 4 s of it | It counts all once the shard reports the gap | `stop_of_a_shard_extends_no_hold_of_an_agent_that_runs`, on processes |
| The recorder still found holds late by a 2 s stop of every process | The file has the host's boot ID and uptime, as the query budget's has, so a restart without a reboot is measured | `stop_of_every_process_extends_a_hold_only_if_the_agents_host_reboots` |
| Counted time was only in the files, so their loss revived holds at any later time | The agents write the parts of a gap that they have measured to the shards' register | `time_that_an_agent_has_counted_in_a_gap_outlasts_its_file` |

Those fixes caused two wrong approvals, which model testers found:

| Regression | Repair | Test |
|---|---|---|
| An agent also counted a stop while it lasted. A shard whose clocks had stepped back resumed at its former time, and an expired hold could be funded. | A silent shard's time again advances by at most 4 s | `hold_counts_through_a_stop_of_its_shard_which_an_agent_that_starts_meanwhile_measures` |
| An agent spent its measured time on the earliest gap, which was a step, and its sibling on the stop | A gap closes only as far as the other gaps cannot explain the measured time | `a_measured_stop_closes_no_other_gap` |
| The tester's script still failed, since its step and its stop were one gap, of which the siblings closed different parts | An agent that cannot explain all new gaps closes at most the 4 s that it can have counted. A hold can end that much early after a step. | `siblings_count_a_stop_once_if_its_gap_also_contains_a_step` |
| Once heartbeats corrected an agent's estimate of ledger time, a step reached the extrapolation as measured time, and ended holds | Only the monotonic clock continues a directory's expiry clock | None in CI. That tester's script showed it in about half of its runs. |

**So a hold does not expire while its shard is silent**, and ends when that shard answers. Ending it earlier needs a counted time that never goes back, also at an agent without its file.

**Open.** A hold still counts again if no file has its expiry when its shard returns. An independent model review confirms that no process can then tell the gap from a step of the clocks, in which the hold must count. Another shard's
clock is no evidence: after a step of its own, it is ahead by an unknown time. Storing the clock ahead of time would cover a crash, and end holds early. A stop of the shard with a reboot of all agents' hosts extends a hold for the same reason.

**Cost.** A hold that counts after its `expires_at`, or while the replicas' clocks are wrongly past that, gets 503 for a funding.
An agent writes its file once a second while it stores an expired claim. The register has up to 64 intervals.

## Two more wrong approvals, and the redesign

A further independent model tester showed both on processes with 2b2fb5bb. The fix below replaces the extrapolation, the closing of gaps and the register's intervals, which the sections above describe.

| Trigger | Result | Cause, from reading |
|---|---|---|
| The shard's clocks step back by 120 s. Its replicas stop for 7 s, from 1.8 s before a hold's expiry. | A rival is approved in another shard, and then both are funded | The agent counts 4 s by itself, and then takes the returning shard's earlier time. No gap exists to close. |
| One agent stops. The shard stops for 22 s, and its clocks resume where they stopped. A hold of 40 s is placed, the clocks step to true time, and the agent starts. | The hold ends after 18 s | The returning agent has measured 22 s more than the shard, and takes the later step for that stop |

**Cause.** Every wrong approval of this entry came from mapping an agent's measured time onto ledger time. Two readings of a shard's clock do not show where between them the time has passed.

| Option | Result |
|---|---|
| Only the shard's measured time ends a hold | Not built. Every stop of a shard would extend its holds, and a restore would revive them. A directory is also up to 5 s ahead of the log, so the first wrong approval would stay. |
| Close a gap only if it is the sole one between two readings | Not built. A step and a stop can be one gap, which siblings close differently. |
| Each agent stores when it first saw each claim | Not built. A restore returns the claims that it has removed, without their ages, and siblings would exchange a value for each claim. |
| Continue the creating process's clock at every agent | Wrong: if that process's host pauses, its later claims are born old at its siblings. |
| **The same, only for claims from before each observation** | Chosen. Each age is a lower bound by construction. |

**Fix.** [A hold ends by the larger of two measured ages](../expiry-clock.md#design), its shard's and the agents'. It now also ends in time while its shard is silent.
A funding measures the claim's age by the replicas' wall clocks, and adds the stops in which a leading ledger time stood still.

**Tests.** `hold_that_expires_in_a_stop_stays_expired_when_its_shard_resumes_at_the_former_time`, `stop_from_before_a_hold_does_not_count_at_a_sibling_that_returns_after_a_step`, `hold_ends_in_time_while_its_shard_is_stopped`,
`expired_hold_is_not_funded_after_a_stop_that_has_only_reduced_the_lead_of_its_shard`, and the seeded tests of `ages.rs`. The first four fail on cbfbf599. The testers' six runs on processes pass.

**Cost.** A claim has about 15 more bytes. Each join asks the siblings once. The shards no longer store what agents have measured, so a stop extends a hold if every file is lost at any later time, and not only before the shard is back.
`time_that_an_agent_has_counted_in_a_gap_outlasts_its_file` asserts the former, and is now an expected failure.

**A further independent model tester found five regressions of that fix, and two older bugs.** The recorder's 24 runs had one violation in 123,000 assertions on holds, which was the fourth row.

| Find | Repair | Test |
|---|---|---|
| Wrong approval: a claim ended by its age while its stopped shard could still approve its job | An unsettled claim lasts until its shard's time passes its deadline | `claim_counts_for_as_long_as_its_stopped_shard_can_approve_its_job` |
| Wrong funding: a claim of 28eb9ef9 had no age, and returned after a crash | Agents continue each shard's measured time for those claims, as one more observation | Only the tester's script |
| Wrong funding at a sibling without the age, and a needless 503 after slow clocks were corrected | The shard sums the time that its stops have taken from its lead. That replaces the lead in the claim. | `hold_is_funded_after_a_correction_of_clocks_that_were_behind`, and that of the lead above |
| The same, if the shard stops within 5 s of the step | None: the log then lacks the lead. The tester's script still shows it, and passes with 8 s between the two. | Expected failure |
| The same while the shard is still down, by a model review | A funding adds the time since the shard's last report. That needs a report with the lead. | `expired_hold_is_not_funded_while_its_leading_shard_is_stopped` |
| A regression of that, by a further tester: a live hold got 503 after the removal of a shard whose clocks alone had stepped back, since the silence was measured by the heir's wall clocks | The agent continues the retired shard's own ledger time. After its restart it lacks that, and still refuses. The heir's ledger time was rejected: it is behind a shard whose clocks have stepped forward and back, which would fund expired holds. | `live_hold_of_a_retired_shard_is_funded_if_only_that_shards_clocks_have_stepped_back`, `expired_hold_of_a_retired_leading_shard_is_not_funded_after_a_reboot`, and an expected failure for the restart |
| A hold was late by its request's wait for the ledger | The claim stores that wait | `wait_of_a_request_extends_no_hold` |
| Older wrong approval: a retired shard's claims ended early by a heir whose clocks had stepped ahead | They go by the heir's deletion time, which subtracts all its gaps | `heir_whose_clocks_have_stepped_ahead_of_the_retired_shards_ends_no_hold_early` |
| A sibling that was down since before a hold counts it again after a stop, while no other agent runs | None. It is a decline, and the former design's answer to it ended holds early. | Expected failure |
| The 65th process's observation displaces the first's | None. Each frame of the file has all observations. | None of its own |

**Open.** A funding needs an upper bound on the age, and has only the replicas' wall clocks for the time of a stop. If those fall behind during the hold's life, and the funding agent lacks the age that another has measured, no running process can tell the stop from none.
The remaining choice is to refuse every funding after every stop of a shard.
