# A one-way block between two members stopped generation

**Bug.** HANG16, found by an independent model tester.

**How it showed.** One member could not open connections to another. Heartbeats use the connection of the other direction, so the same five members
got each new epoch, which stalled. Up to 28% of the admitted jobs expired.

**Cause.** Eviction took three reports, and a link has two ends.

**Fix.** If no seat has three reports, one end of a link whose ends wait for each other is late, in the main epoch and in trials. As before, that
matters only once batches stall or are overdue. A guest sends no reports, so a member's report of it suffices; the guest goes first, and the member if batches stall with the next guest too.

**Rejected or failed.** Always blaming the guest's end: a member that hears no guest then keeps its seat while guest after guest is replaced.
Blaming the member's end for overdue batches too: on an overloaded host, a healthy coordinator was found slow 5 s after its guest was replaced.

**Test.** `link_that_drops_only_preprocessing_messages_costs_one_end_its_seat`.

**Cost.** The unseated end may be the healthy one, and the group uses a guest for as long as the link is bad.
