# On a long round trip, an overload refuses a small bank's checks (open)

**Found by** an independent model tester, in 848b9e0b and in 879e0773.

**Symptom.** At a round trip of 250 ms, a bank with 4 checks/s had 24 of 70 successes beside one with 150/s. It had 62 of 64 without that overload.

**Cause, by reading.** Under overload, a row that has waited 200 ms needs a margin that exceeds the timeout. The window has room about once in each flight, and then only the large bank has younger rows.

**No fix was tried.** One needs to keep room for the banks within their share.

**Test.** `overload_on_a_long_round_trip_costs_a_small_bank_nothing` is expected to fail.
