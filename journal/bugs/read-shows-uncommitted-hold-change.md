# A read showed a change that a sibling lacked

Found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** The desk disconnected during a funding or a deletion. One agent then showed it, and its sibling showed the former state for up to 0.9 s.

**Cause.** The change was merged first, and replicated by the request's future, which the disconnect dropped.

**Fix.** An agent records the changes that it has not committed itself. It commits them before any answer that depends on them, and otherwise within a second.

**Test.** `change_that_one_agent_has_shown_is_at_every_agent`, and the model, whose requests are now also cancelled.

**Cost.** Each sibling confirms each change once more, in batches. While a sibling and a shard are down, a read of a hold with such a change gets 503.
