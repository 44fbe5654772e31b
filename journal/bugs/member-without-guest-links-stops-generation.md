# A member that could not connect to guests stopped generation

**Bug.** A variant of HANG16, found by an independent model tester.

**How it showed.** One member could not open connections to the spares, and another was down. Once the stock was gone, 300 of 300 checks got 429,
although three members and two spares could have generated.

**Cause.** A guest that lacks one member's epoch keys contributes to no batch. So three members reported the guest, which hid the link at fault, and
guest after guest was replaced.

**Fix.** A guest acknowledges each member's first message of an epoch with an empty one. Until the guest's first contribution, only members that have
had no message from it report it. The rule for one bad link then replaces the guest, and next the member.

**Failed.** Counting only acknowledgements: a member in a higher seat sends the guest no keys, so it got none, reported the guest and lost its seat.

**Test.** `member_that_cannot_send_to_guests_loses_its_seat`.

**Cost.** Up to four small messages for each guest and epoch. No format changes: released members ignore them, and released guests are reported as before.
