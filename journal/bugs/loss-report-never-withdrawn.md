# LEDGER16: a reported loss was never withdrawn

**Found by** an independent model tester.

**Symptom.** An agent started once with a rehearsal's seen entry, and its operator deleted the file, as the runbook says. The shard could then be retired, but never sealed, and its backups announced the rehearsal's time for good.

**Cause.** A report belonged to the bank, and only a recovery ended it.

**Fix.** A report belongs to its agent, and lasts as long as that agent names the entry. The leader logs the withdrawal before it serves the agent again.

**Tests.** `a_shard_can_be_sealed_once_every_report_is_withdrawn` and `a_sibling_gets_no_answer_while_a_report_disputes_an_outcome`. Only the tester's script was seen to fail for this cause.

**Cost.** An agent that loses its disk after a real rollback withdraws its report too, since nothing tells the two apart. It was served from then on before as well. If no other agent reports, the recovery announces a later time. A report that 28eb9ef9 has logged names no agent, and still needs a recovery.
