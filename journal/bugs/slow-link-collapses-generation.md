# One congested link collapsed the production of a group

**Bug.** HANG17, found by an independent model tester.

**How it showed.** With 14 Mbit/s in one direction between two followers, at most 170 of 625 checks succeeded, and nobody was found slow.

**Cause.** That of the [one-way block](one-way-block-stalls-generation.md). The reported production also ignored stalls.

**Fix.** The same rule unseats one end, and a stalled group reports no production.

**Test.** `congested_link_between_two_members_costs_one_end_its_seat`.

**Cost.** As for the one-way block.
