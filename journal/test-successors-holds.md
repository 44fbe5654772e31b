# Tests that changed with the second copy of a claim

| Former test | Successor | Why |
|---|---|---|
| The case `outdated` of `empty_outdated_or_damaged_file_gives_no_vote_until_every_shard_has_answered` | `file_from_the_last_second_is_completed_during_an_outage` | The agent now votes with the hold, and needs no second of waiting before the copy. |
| `holds_outlast_a_rotation_and_an_unreadable_one_stops_the_agent_until_the_loss_is_declared` | The same, `..._is_accepted` | It expected the wrong answer: a vote without the hold after the declaration alone. |
| One of the two restart faults of `model.rs` | A restart from an older file, unless there are two shards | It adds a fault. |
