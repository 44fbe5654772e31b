# The simulator's tests on batches

Every scenario now submits through the real submitter, sequencer and contributors. Seeds, loads and limits are unchanged. No test is removed.

| Test or model | Change |
|---|---|
| `failover_at_the_peak_moves_few_inputs_and_leaves_no_backlog` | Now `failover_at_the_peak_leaves_no_backlog`. No replica gets an input, so the bounds on copies and prefetches are gone. Those on latency, leases, refusals and expiries remain. |
| P1's check at the acknowledgement | The encrypted request is on a majority, instead of the inputs. `durability.rs` tests the outcome: each saved job gets its verdict after each kind of loss. |
| Jobs with one candidate, in `slow.rs` and after the recovery in `seeds.rs` | The leader chooses the group. So these jobs name a bank that seals for one group only, and their submitter operates no member of it. |
| The banks of a default world | Two more operate no worker, and two have a second agent. Agents now fail too, and some borrowers exhaust their budgets. |
| Each job in `seeds.rs`, `slow.rs` and `outages.rs` | Once saved, it is also submitted again at random replicas, which must not refuse it |
| `outages.rs` | The submitter can no longer choose the missing bank. Instead, the live bank is cut from the leader during the first job. Every job must omit exactly the silent bank. |
| `overload.rs` | The desks have no credits, and submit every job to the leader |
| The model of a capped link | A message of 25 kB to or from a replica counted as inputs, and so waited behind all bulk data. Between two replicas it is now Raft's, which has its own connections. With the former rule, one long entry stopped all commits for 0.8 s in `overload_of_faster_ledger_links_is_refused`, and the small bank lost 14 checks. |
| `decoders_allocate_little_for_any_input` | Its corpus starts from a check. The decoders of the collection and of members' messages replace that of `ContributionReply`. |

## Planted bugs

| Removed or moved | Successor |
|---|---|
| `acknowledge-before-input-fsync`, `acknowledge-two-input-copies`, `trust-claimed-copies` | `never-collect-again` for P1's outcome. The request is in the log, which `acknowledge-before-fsync` and `acknowledge-before-quorum` cover. |
| `reused-verdict-mask` | `constant-verdict-nonce`, and `reused-attempt` in the simulator |
| `unchecked-borrower-commitment` | `unchecked-row-borrower` |
| `unconfirmed-absence` | `omit-unconfirmed-bank`, and `omit-bank-cut-from-leader` in the simulator |
| `no-fencing`, `reused-triple-range`, `unchecked-application-commitment` | The same bug, in the code of batches |
