# Testing privacy

## Problem

A missing or reused mask changes no result, so no functional test notices it. A rank test on a model of the protocol would
check the model, not the code.

## What we did

The tests run the production gates and evaluator, and recover the linear maps by perturbation.

- **Generation** is not linear across levels, so the test takes one gate. The gates read their randomness through a trait,
  and the test supplies one value per key. Adding 1 to a key that a pair lacks gives one column. Changing the operands, by
  sharings that are zero at the pair's points, must move the pair's view within the span of those columns.
- **Evaluation** is affine in all shares once the transcript is fixed. For each round, the masks that no earlier round depends
  on must span a random change of every input and block value.

## What they found

The first version of the evaluation test reported a leak in the last round. The verdict mask is an input, so it appears in the
consistency check, and the test no longer counted it as fresh. The test's order was wrong, not the protocol: the check's own
mask is used nowhere else, so the check can be argued last. With that order, removing any kind of mask gives exactly the rounds
that the kind protects.

We then planted bugs in the production code:

| Planted bug | Caught by |
|---|---|
| No ring masks | the generation rank test only |
| No `R` in the degree reduction | the generation rank test only |
| No mask in the consistency share | the evaluation rank tests only |
| No blinding square in a block's last opening | the structural test of that gate (and, as planted, functional tests) |
| The batch index left out of the stream's nonce | the test that block values never repeat |
| One stream label for all gates of a level | **nothing** |

The last one would let a king subtract two messages and cancel their masks. A one-gate rank test cannot see it. A new test
(562d4ad) records every pseudorandom word that each seat reads over eight batches and refuses a repeat; it catches that bug.

The rank test also shows that the masks are minimal: removing any one of the ten streams of a degree reduction leaks to some pair.

## Not covered

That `v²` hides `χ(v)`, and that `t² σ` is uniform, are not linear facts. `docs/internals/mpc.md` argues them.
