# A default policy without a redundant scenario

## Problem

Version 1 is a 17 × 17 grid of rate shocks and debt-to-income limits, of which a majority must pass. A scenario's margin is linear in
(shock, limit) and the grid is symmetric about its centre, so opposite scenarios cancel and the majority equals the centre scenario. 288 of
the 289 scenarios decide nothing.

## Geometry

Divide by income. With x = V / I and y = P / I, a scenario is the half-plane under a line, and the boundary of `stress_ok` is the k-th
level of that arrangement. A scenario needs a segment of its own on that level, long enough to contain integer inputs.

The test is a search for witnesses: at an income of 1,000,000 cents it steps V by 10,000 cents up to the exposure limit, and takes the
highest payment that passes. A witness counts if one more cent fails exactly one scenario, and if `dti_ok` and `exposure_ok` hold, so that
the scenario decides `approved` too.

| Scenarios (i from 0 to 288), 145 to pass | With a witness |
|---|---|
| Version 1's grid | 1 |
| Shock 12 + 2i, limit 3,824 + 4i | 1: all lines meet in one point |
| Shock 12 + 2i, limit 3,500 + 8i - i² / 400 | 220 |
| The same with i² / 160 | 282 |
| The same with i² / 100 | 289, middle limit 44.45% |
| **The same with i² / 82** | **289**, middle limit 44% |

If shock and limit both rise strictly, the order of the lines at x = 0 is reversed at large x, so each crosses the median. That is not
enough: rounding to basis points makes neighbours collinear, and with little curvature three lines cross the median in one point. I chose 82
because the middle scenario keeps version 1's limit of 44%. That is above `max_dti_bps`, which `stress_ok` without `dti_ok` needs.

## Rejected without a run

- **All scenarios must pass.** The points must then be in strictly convex position on the integer lattice, with 288 distinct slopes between
  0 and 5 (x up to 60 months). By a count of Farey fractions the shocks would span about 2,700 basis points, which no lender tests.
- **Random jitter on the grid.** Scenarios with a low shock and a high limit are above the median at every x.
- **Shocks one basis point apart**, to keep the middle shock at 225. The turning points would be at 33 to 75 months, partly beyond the
  exposure limit. So the middle shock rose to 300.

## What this does not give

The boundary is now a chain of at least 289 segments, but it stays near the middle scenario's line, and a circuit specialized to this
policy could find the segment by binary search. 50,000 remains the size of a stand-in workload.

## Side effects

- `keygen` wrote the built-in policy, so a process that joined a released cluster would have got version 2 only. Writing both versions would
  have put version 2 in force once all agents had been replaced. The initial policy now comes from the authority's bundle, and a bundle
  without one means version 1.
- The circuit's random test lost the verdict "only `stress_ok`", which needs x < 4 under the steeper middle scenario. Half of its borrowers
  now have little variable-rate debt. The harness's workload still reached all eight.
- The variable-rate amount adds two range tests: 307 blocks instead of 305. `x ≥ 0` and `requested - x ≥ 0` suffice, without a test against
  2^34.
