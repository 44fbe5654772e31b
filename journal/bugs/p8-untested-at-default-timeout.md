# TEST1: no test of real processes requires the default timeout

**Found by** a model's review of the tests.

**Symptom.** The tests of P8 use timeouts of 15 to 40 s. The overload of the ledger's links lost its 3 s case after runs with 75 to 92% on time.

**Cause.** Such a test fails on a busy machine.

**Fix.** `tests/test_load.py` requires P8 at 3 s with a dead member in each group, with a slow one, and on full ledger links. `scripts/test` runs it when no other test runs.

**Reliability.** On four cores, the first two cases had every job on time in two runs each, the slowest after 0.96 s. The third had one late job in five runs of about 575, where each run allows five.
