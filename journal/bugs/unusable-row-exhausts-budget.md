# Failed checks of an unusable row cost up to the whole budget

**Found by** an independent model tester.

**How it showed.** Three checks ended in `input_out_of_range`, and the row was repaired. They must cost [one unit in total](unusable-row-shows-customer.md). They cost two
with two agents, and all three with three agents or, for some borrowers, with four shards. The promise checker had been changed to allow one for each agent.

**Cause.** A shard chose the job that keeps its unit, among those that one agent asked it about.

**Fix.** The shard answers `OutOfRange`, and the agent keeps one such unit among all shards. An agent that keeps one adopts those of the agents with a higher index.
An agent of b509b2b gets `Unused`, as from its own release. The checker allows one unit.

**Test.** `ambiguous_id_costs_one_unit_in_total_across_shards_and_agents`.

**Cost.** A new value in wire version 5, and up to four more reads of a shard for each adoption.
