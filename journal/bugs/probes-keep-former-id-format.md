# Probes kept the former ID format

BOOK9, found by an independent model tester.

**Symptom.** After the format changed from 9 to 10 digits, a bank with the former IDs stayed ready and approved all of its debtors.

**Cause.** The probes were formatted once, at the start.

**Fix.** Each lookup and health check formats the probes, and a lookup its borrower, with one reading of the current topology.

**Test.** `test_probes_follow_a_change_of_the_format`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** A probe outside the format is now an outage instead of an error at the start.
