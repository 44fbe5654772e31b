# Joint checks, and a budget that carries a mortgage

**Problem.** Checked one at a time, a household at 44.4% of its income was approved, and one at 40% declined. A mortgage used its three checks before the rate lock, and the 424 did not say for how long.

## Joint checks: all budgets or none

A row has one position, and a budget for each applicant. Otherwise a target paired with invented IDs would have no limit.

| Option | Why not |
|---|---|
| One journal row for each applicant, and withdraw the others after a denial | A sole agent has no ticket to withdraw by, and the audit log would say `contributed` for a position that never left |
| A bucket for the set of applicants | Each new partner gives the target a new budget |
| **Try every budget, then charge them, in one operation of the journal** | Chosen. It reads each bucket twice, only for joint checks. The charges share a frame, so a crash keeps all or none. |

With siblings, each charge has a ticket. The row leaves when all are granted in one pass, and a lost race for one withdraws all. Refunds need nothing new: each bucket asks the ledger about the same job.
If one applicant's budget is exhausted and another's has no units after a loss, the exhaustion wins, or a submitter could make a bank missing.

## The second budget

[The design](hold-formats.md) had a `BudgetKind` in every record, floor, loss, index entry and exchange. None of that is needed. **A check on the grid takes an eighth of a unit from a second bucket of the same capacity.**
Shares, floors, lost shares and fences are all measured in units, so they scale by themselves: after a loss both budgets count as exhausted, and a detached agent with one of three units has 8 of 24 checks.
The change is one field of a charge, and a flipped bit in the bucket's key. Its price is that the larger budget is a whole multiple of the exact one, with the same window.

**Where the grid is declared.** In the topology, the receipt would not bind it, and a change would apply to jobs in flight. In the policy's file, `policy_digest` binds it and each operator approves it.
A process refuses a second grid, so each bank enforces "one grid" for its own positions, whatever the others approve. Nested grids would allow a rolling change; nobody has asked for one. Steps below $10 and $100 are refused,
since the larger budget would then be nearly exact.

**What I had not expected.** The two budgets multiply. Five checks on a $50 grid find the step, and three exact checks then divide it by 27: $1.85, against $185 without the grid. [The manual](../docs/concepts/query-budget.md#the-budget-on-the-grid) says so,
and the default policy stays exact. One shared budget would keep the exact one's bound only until the grid had been searched once, since the rounded total changes slowly.

## `Retry-After`

It is the time until the bucket has drained enough, for the slowest applicant. A refund can come sooner, but naming the next deadline would send every client back after 3 s for a second 424.

The delay dates an earlier charge, so the leader could link two jobs of one borrower by it. The key is the borrower's salt: exactly the banks that know the borrower have it, and no further key is needed.
A concurrent request with the same idempotency key has another salt, so four zero bytes tell it to omit the header. The delay is computed after the refusal, by one more call to the journal for refused rows only.
