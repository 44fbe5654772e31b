# Review of generation against cheating workers

A second search for counterexamples to the unbuilt design in [the argument](mpc-cheating-workers.md). It covers the generation check on today's blocks, and the seven repairs of the
[first review](mpc-cheating-review-online.md). It is model-reviewed, by a model that wrote neither the design nor the code, and is no external review or proof. Key generation and repair were out of scope.

**The check's algebra held, and the stage that adds it can be built. The seven repairs are not sufficient.** A majority's signature does not stop a lying leader (A), one cheater can lower the count
to three with five members live (B, C), and one cheater can stop a group unnamed (B, C, D). Nothing here affects today's semi-honest workers.

## The check under review

A *window* is five batches. Guests count among the five seats and the two cheaters.

1. The seats run [today's gates](../docs/internals/mpc.md#generation). At the last gate the king sends `u`, and each seat refuses zero and computes `χ(u)`.
2. They compare a hash of all scales, all `u` and each seat's commitments to its parts of six coins. A coin hashes all five parts, and a seat reveals a part after finishing the preceding step.
3. The first coin gives a weight `γ_i` to each of a block's 172 triples: 109 products, `(s, s, 1)` for 62 signs, and `(left, right, u)`. The claim is `Σ γ_i x_i y_i = Σ γ_i z_i`.
4. A fold by `k` reads the vectors as polynomials with `k` coefficients, one reversed, so that the claim is coefficient `k - 1` of their inner product. Degree reductions give the other coefficients, and all
   three polynomials are evaluated at the next coin. The folds are by 4, 8, 16, 49 and 50, and the last adds random sharings as coefficient 50.
5. The last triple is opened from five shares. It must have degree 2, and be a product.

## Method

Two seeded Python scripts, not kept, with p = 2^61 - 1. They have today's 172 gates, ten-set random sharings, ring masks, seeded resharing, guests' points and the sign test. A window there is one block,
folded by 4, 8 and 6. A *configuration* is one of the 550 choices of light seats, king and two cheaters. Message order, and what a worker would accept, come from reading the code. No attack ran on the Rust code.

Searches returned only the start of the introduction of the paper behind the check, so nothing here rests on the literature.

## What broke

"Repair 1" to "repair 7" are those of the first review.

| | Needs | Result |
|---|---|---|
| A | Two cheaters and the ledger's leader | An exact operand, despite repairs 3 and 4 |
| B | One cheater | Stock with three holders, or no generation in a whole shard |
| C | One cheater, or the submitter | Repairs 1, 5 and 7 stop every job, or lose repair 5 |
| D | One cheater | Every window fails, and nothing names a suspect |
| E | One cheater and its own bank | An honest member is the only suspect, despite repairs 1 and 6 |

### A. Two majorities can share only the liar

Repairs 3 and 4 have a majority of replicas sign each lease and each eviction. The leader signs both of two conflicting statements, and shows each to two other replicas. So two eviction lists leave the cheaters
with `h1` and with `h2`, and both lease one range. One job's operand is known, and the two values `2x + r` give the other's: 50 of 50 trials. With four signatures, the second list was never certified.

**Repair.** Require **four of five** replicas, since two such sets share three. A replica signs one statement for each epoch's plan, index of an eviction list and `(job, attempt)`, and stores that across terms and restarts.

A shard with two replicas down can then certify nothing. To keep that off most jobs, require it only for plans, evictions and leases that name three members. Nested holders then protect the blocks, and two leases
with four or more members share an honest one. What remains is one more opening of a verdict mask, by a lease with three members beside one with four.

### B. Nobody authorizes a plan

`Seats::handle_generation` takes a plan and a batch count from any seat of that plan. It checks operators, points and its own incarnation, and that the epoch ID is newer.

- A cheating coordinator seats two honest guests in place of two live members. The window is accepted and has three holders, so repair 4 needs no eviction and repair 5 checks nothing. In 50 of 50 trials one
  cheater made the sign test answer a threshold of its choice. Every receipt has count 3, and a desk that demands 4 gets none.
- From reading: any worker of the shard can name itself as a guest, with the members' incarnations from `GuestStatus`. The largest epoch IDs then block both slots until a restart, and 32 plans push all stock out of `BlockStore`.

**Repair.** A seat takes only a plan that the ledger has certified, as in A, and the ledger numbers the epochs. A plan omits a member only under a recorded eviction. An eviction for silence needs three members' signed reports.
A seat bounds its own stock, whatever the batch count says.

### C. A member that cannot verify an input has no role

Repair 1 makes it abstain, repair 4 makes every lease name it, and repair 5 needs a share from every named member. Repair 7 cannot end the job on one member's finding, and an input must not evict anybody. So one
damaged MAC fails every lease. A cheater can claim such damage for every job, and nobody can refute that.

Dropping every abstainer from the count fails too, since the submitter chooses whose MACs to damage:

| Honest members that abstain, of five members | A false opening passes with one cheater | With two |
|---|---|---|
| 0 | 0 of 5 | 0 of 10 |
| 1 | 0 of 20 | 30 of 30 |
| 2 | 30 of 30 | 30 of 30 |

**Repair.** An abstainer signs that it abstains, and still binds the lease and releases its mask keys as a witness. The count excludes it. Abstentions never take the count below four: the lease is released instead.
Then one cheater among five can neither stop jobs this way nor choose queries. **Two cheaters with the submitter can still choose queries with five members live,** and the budget's documentation must say so.

### D. A failed window has no suspect, and keys must not be revealed to find one

The ring masks hide who added an error. The same error from each of the five seats gave identical shares, scales and final openings, in 50 of 50 trials. The failure ends the epoch, the next has the same seats, and the stock runs out.

The usual remedy is to reveal a failed window's keys and replay it. That leaks. A cheater sends a false final share to one honest seat only, which refuses a good window while the others accept and use it.
The refuser holds the one key that the cheaters lack. With it they computed `r`, and then the operand, in 50 of 50 trials. Keys for each window do not help.

**Repair.** Never reveal a key. After a failure, certify the next of the five committees that omit one member, with another guest, and keep a committee until it fails. One cheating member is out after at most five failures,
if that guest is honest. This eviction rests on no proof, so it must never take the count below four. Two cheaters can still stop the group, or hold it at a count of 4 that they can forge.

Selective acceptance also means that an epoch's holders must come from its plan, never from reports of who accepted a window. Otherwise the sets of repair 4 are not nested. Offer a window only once every holder has confirmed it.

### E. A bank can authenticate a false seed

Under repair 1 a member's MAC covers the seeds that it should derive. But a worker's operator is a bank. The cheater gives one holder a false master seed for that bank, and the bank computes that member's MAC over the false seed.
All MACs verify, and that member was the only outlier in 20 of 20 choices of set and victim. Repair 6 excuses only jobs with records.

**Repair.** The three holders of each set compare a hash of its master seeds, each pair directly, before they announce a table. Honest holders then agree. Keep repair 1, which ties the seeds to the bank.

One gap is open. A single false report withdraws a table under repair 1, and with records a false consistency share suspends blame under repair 6. So a cheater can fail the final check of every job
without being a suspect. Rotating the committee as in D would remove it, but would let a bank's input unseat one member.

## Shortcuts that break the check

The design does not take these, but today's code invites each.

| Shortcut | Result |
|---|---|
| The hashes of step 2 travel through the king, like every message of today's batches | Unequal scales pass exactly if the king has guessed the sign of `v`. That was 91 of 200 windows, and in all 91 it read the sign test's result. With direct hashes, none passed. |
| A coin is an opened random sharing, or waits for only four seats | The two seeded seats get no reply in a degree reduction, so they reveal before the king has dealt. Of 220 configurations with a cheating king, it knows the coin early in 220 with three parts, 110 with four and none with five. An early coin hid a false product in 100 of 100 trials. |
| The weights are powers of one coin | Soundness falls from 53 to 41 bits |
| The folds are constants | They cover 1,254,400 triples, or batches of 1,458 blocks. A plan may ask for 4,096, and the rest would be unchecked. |

## Soundness

A false window passes with probability at most (1 + 6 + 14 + 30 + 96 + 100) / p = **2^-53.05**: one term for the weights, and the degree of each fold's error polynomial. The bound is tight, since the cheaters choose that polynomial's
roots. At p = 8,191 such errors passed in 3.02% of 200,000 trials, against a bound of 3.02%.

That is for one attempt. The cheaters see each coin first, and can fall silent when they have lost, which looks like a crash. A year of 1,000 attempts a second gives 2^-18, and a plan may ask for batches of one block.
So the ledger must limit the rate of plans, and a seat must have a bounded number of unaccepted windows in an epoch: twelve in one epoch a second give 2^-24.6 a year. Drawing the last four coins from the field of order p² gives
7 / p = 2^-58.2 for an attempt. That is worth measuring, since only vectors of at most 1/32 of the length are then in that field.

## What held

| Tried | Result |
|---|---|
| No deviation | Accepted, with correct sign tests, in all 550 configurations |
| An error in one gate, for each of the 172, over those configurations | 0 of 550 accepted |
| Two errors that cancel; a false share from the king, with one or two cheaters | 0 of 100 accepted, each |
| A failure that depends on a secret | For an error in each of the 109 products, the opened `z - xy` was the same under two sets of honest keys |
| Unequal dealt keys, one cheater | 0 of 100 accepted: four honest shares show the degree |
| Unequal dealt keys, two cheaters that adjust their own shares | **100 of 100 accepted,** all with correct sign tests. They add a known offset to a value that the honest set's key keeps uniform. |
| A zero scale, or a zero `b` | Argued: `(0, 0, 1)` is no triple, and `u` is zero |
| The king negates a scale | Argued: it flips a sign that is independent of `v²` |
| Light seats run ahead of the king | Argued: their messages have ring masks, and one honest seat always waits for a cheating king's reply, as only two are seeded |
| Two plans under one epoch ID | Argued: seats with different plans exchange nothing, and repair 3 puts the window's hash in the lease |
| A leak from `u` or the last triple after an error | Argued: every honest seat refuses that window, and other windows read other streams |
| Repairs 2 and 7, and the order of repair 5 | No counterexample beyond C and E |

## For the builder

| Stage | Do differently |
|---|---|
| Generation check | Send commitments, hashes, coin parts and final shares directly to all four seats. Guests are never kings, so today two of them exchange only keys. Hash the plan and the window's index too. Derive the folds from the batch size. Draw independent weights. Give each fold and blinding value its own label, and never repeat a fold. Record operands at each gate, since columns are overwritten. Put only accepted windows in `BlockStore`. |
| Its tests | "Every unequal key is caught" is false. Assert that an accepted window is well formed on the honest shares, and that the cheaters' view has full rank. Withhold the king's reply with both seeded seats honest and the other cheater unseeded. |
| Signed leases | A and B. A lease may name only members that have their own seats in its blocks' plan: a guest has the pair keys of the seat that it took. |
| Pads | Derive the pads' keys when the epoch starts, and store them with the blocks. `Seats::stop_generators` drops the epoch's keys while its stock is still in use. |
| The final check | C and E. Measure the cost of repairs 4 and 5 together: one pause of a member stalls every job until its eviction, and lowers the count of the whole pool for good. |
| Blame | D and the gap in E. Until they are closed, claim privacy and integrity, but not that jobs finish with a cheater. |
