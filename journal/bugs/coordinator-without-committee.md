# A coordinator that could not form a committee stopped its group

**Bug.** HANG13, found by an independent model tester.

**How it showed.** A coordinator was cut off from two members, or from one member and all guests. The stock ran out, and every check got 429, although
the other four could have generated.

**Cause.** Every committee contains its coordinator, whose health did not depend on generation. A group without stock or production also stayed
available, so agents chose no other.

**Fix.** A coordinator resigns after 2 s without a committee that makes progress. A member doubles that time after each resignation that no batch has
followed. A group without stock and production is unavailable.

**Test.** `coordinator_that_cannot_form_a_committee_is_replaced` and
`group_in_which_no_member_can_generate_is_unavailable_and_rarely_changes_its_term`.

**Cost.** A group in which nobody can generate, as with a member down and no guest, changes its coordinator every 2 s at first, and finally every 32
s. Its leases continue.
If the successor seats the former coordinator beside a guest that it cannot hear, generation resumes only 4.6 s after the fault. A pool lasts 7.6 s
at a group's design load.
