# A slow agent caused refusals, and verdicts that lacked a running bank

LOAD3, KD1, KD2, KW14 and KD16, from runs on separate machines, and reproduced by an independent model tester.

**Symptom.** With one agent stopped for 2.2 s of every 2.5 s, half of the checks got 429, and 2.5% were incomplete. Two overloads of 400 workers had 281 verdicts without a running bank.

**Causes.**

- An agent whose timer had fired late called itself saturated for 4 s. The leader took its next pause for a queue, so the waiting rows filled the windows.
- A bank was left out at two thirds of the timeout if its delay was two thirds of the *remaining* time. So a row that had waited 1.4 s in the leader's queue lost a bank that was 700 ms late.
- The wait for a journal thread that is short of CPU time counted as a slow disk.

The last two were found by reading. Which of them caused the 281 is not known.

**Fix.** [One rule](../slow-banks.md): a bank is left out only for a delay of the whole collection time that no load can cause.

**Tests.** `slow_banks.rs`, of which `agent_that_runs_for_an_eighth_of_the_time_completes_every_check`, `time_in_the_leaders_queue_does_not_shorten_the_time_of_a_late_bank`,
`saturated_agent_whose_heartbeats_wait_in_its_queue_is_never_missing` and `short_timeout_does_not_omit_a_bank_with_prompt_heartbeats` fail without the fix.
For KD16, the sequencer now sees a saturated agent's delay (`saturated_agent_is_late_only_once_it_is_down_and_its_status_has_its_delay`), and acts on it (`saturated_agent_that_is_paused_fails_no_check`).

**Cost.** In the first 2.5 s of a pause, checks wait for up to 2.33 s instead of 2 s, and longer if they have been queued. A dead agent costs what it did.

**Later runs** of the script, on four cores of a machine with a load average of 50 to 150, before and after the [measured latency](higher-latency-collapses-window.md#a-gradual-rise). Each has about 3,000 checks.

| Case | Before | After |
|---|---|---|
| `kd1`, expired | 0, 0, 0, 0, 0, 0, 4, 5, 38 | 0, 0, 0, 0, 0, 0, 0, 1, 7, 26, 27, 44, 94, 293, over four builds. The last build had 0, 0 and 7. |
| `kd2`, refused | 35%, and 286 expired | 35 and 37%, and 0 and 170 expired |
| `kw14`, incomplete | Not run | 0, and 40 expired |

So `kd1` failed in one of nine runs before, and in five of fourteen after. The runs with the lowest load passed with every build, and the model gives equal results for both. Whether that is a regression or the machine's load is not settled.
