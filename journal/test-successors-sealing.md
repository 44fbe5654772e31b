# Changed tests of sealing and the evaluator

No test is removed, and no assertion has changed.

| Test | Change |
|---|---|
| `shares_replaced_under_two_members_keys_are_invalid_at_the_other_three` | It flips the same byte, whose offset now comes from `get_prefix_length` |
| The rank tests in `crates/mpc/src/privacy_tests.rs` | Their list of a block's masks and their span check moved to `testing::block_masks` and `testing::rank`, which the rank test of a batch also uses. The step of a mask is still the first that depends on it. |
| The comparison of instruction sets in `crates/mpc/src/preprocessing/tests.rs` | `list_levels` moved to `testing` |
