# Each fractional posting discarded the book

SOURCE20, found by an independent model tester.

**How it showed.** Under independent totals, two postings a second with a fraction of a cent kept a bank missing.

**Cause.** The sum of the unusable amounts was that of the last snapshot.

**Fix.** The agent keeps those amounts for each loan, so a change updates the sum exactly.

**Test.** `contract::fraction_of_a_cent_fails_only_its_holders_and_needs_no_snapshot`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** About 100 bytes for each loan that has such an amount.
