# A saved check ends incomplete if its group restarts while a bank is down

STALL13 and KW15, found by an independent model tester. **Open.**

**Symptom.** Two banks get 202 with every vote. One bank's only agent is then killed, and all five members restart. The running bank's job ends incomplete and is charged, and the other expires.

**Cause.** An input is only in the memory of its agent and of three members. The job is collected again, which needs every bank and its submitter.

| Option | Result |
|---|---|
| Copies at three replicas | [Built earlier](../collect-again-or-copy.md). It saves these jobs, for six times the replicas' traffic on every check. |
| One copy in the leader's memory, sent with the vote | Not built. By calculation it is 18 kB more for each check, at the agents and the leader, which bound the capacity on separate machines. |
| The leader fetches the inputs once a lease is late | Not built. It is free without a fault, but the tester's agent dies within milliseconds of the 202, before any lease is late. |
| The job waits for the bank | It does, until 500 ms before its cut-off. |

So every fix pays on each check for two faults within one evaluation, at a time when all new checks are incomplete anyway. No verdict is wrong: it names the missing bank, and cannot approve.

**Test.** `test_saved_job_is_complete_after_the_loss_of_its_group_and_of_an_agent` is an expected failure.

**A second review** found no cheaper place for the input. At the tester's 202, it may be only at the agent that then dies and in the sockets of three paused members, so the members' disks would not help either.
A copy at the leader also needs a second lease of the same attempt, which the ledger and the simulator's checks forbid today. P1 requires that the job's banks run, and P8 that at most one member is down,
so the script asks for more than either promises. A second agent of the bank avoids it.
