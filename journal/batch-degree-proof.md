# A degree proof instead of the consistency round

**Problem.** Without a seed table, a bank sends each member its seeds, and can send different ones. Two plans would then open different values under one mask
([the review](batch-review-privacy.md), finding 4). Single jobs exchange a consistency share first, in one more hop, and the design of batches kept that round.

It fits batches badly. Rows wait for inputs independently, and different triples of members finish them.

| Option | Why not |
|---|---|
| One polynomial for a lease | One late or bad input stalls all rows |
| One for each row | Each row would combine all digits of all its inputs: 64 times the work. The proofs' openings are common to the rows, and would need their own rule. |
| One for each input | It needs a mask for each input, and a row's first block has only four spare ones. It keeps the hop, and the state of who has accepted what. |
| Forbid records | No job could run after a change of keys until all five members had been up |
| **The bank proves the degree** | Chosen |

The third option led to it. Its masks could come from the input's own seeds. But the bank knows those, so it can publish the polynomial itself, and each member checks its point alone.
That is the proof that applications already had: two hashed combinations, since a bank can try hashes offline.

Any four members that accept have consistent shares, except with probability 1 / p² for each hash. If only three accept, only those three evaluate. A member that does not accept has the
same finding as for a wrong MAC, which a bank could always cause. So the workers keep no polynomial, and a second lease of an input needs no rule.

**Cost,** only with records: 46 bytes, and the bank expands three members' shares. With the records themselves, a position takes 11.3 µs instead of 5.5 alone, and 4.6 instead of 1.6 at 24 rows.
A member takes 423 µs for a lone check of 60 banks instead of 349, and 196 instead of 152 at 24 rows ([method](batch-sealing.md#method)). I did not build the round, so it has no figures.

**The verdict mask** is now a fifth value of an application's degree proof, at no cost in bytes. So batches do not have [LEAK25](bugs/verdict-mask-unproven.md).

The argument is model-written, and the two reviews of the batch protocol preceded it. Its tests deal each member each wrong seed, run all ten plans with one to three deceived members,
and include the proof in the rank test of a pair's view.
