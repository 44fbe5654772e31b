# A rebuild of the budget store restored or lost budget, and blocked the agent

**Found by** an independent model tester, in the first version of the [rebuild](budget-store-deletion-restores-budgets.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Three more verdicts after a rebuild and a change of the ID format, in either order | The levels that follow a format were not rebuilt | Lines have `reduced_digest` and `format_hash` | `change_of_the_id_format_restores_no_query` |
| Three more after a rollback to b509b2b | Its lines were skipped | Such a line exhausts every budget at its time | `records_from_a_rollback_are_a_gap` |
| The first contribution after an upgrade took 1.3 s | The index skipped them too, through 250 MiB | Any record identifies a file | None of its own |
| Three more if a returned file lacked its end | The index had only a file's first time | It also has the last | `only_the_longest_copy_of_a_file_counts_and_a_short_one_is_a_gap` |
| A second copy of a file doubled each count | All copies were read | Only the longest is | The same |
| A starting agent served nothing for 18 s, with 2 million lines | The start waited for the rebuild | It has a thread of its own | `start_does_not_wait_for_a_rebuild` |

**Cost.** Up to 109 more bytes for each line, and one unsynced write to the index for each batch. A rebuild writes two records for each line.

**What remains.** b509b2b does not write the index. If every line that it wrote during a rollback is shipped and not returned, a rebuild sees no gap.
