# Changed tests of the request and the receipt

No test is removed.

| Test | Change | Successor |
|---|---|---|
| `test_receipt_verifies_only_with_its_own_request` | It no longer expects `revision` 2 | `test_receipt_binds_the_payoff_and_the_options` expects 3. The test vector `revision 2` covers the former. |
| `stored_request_and_verdict_key_never_change` | The request's digest changed, since it now has the payoff and the options. No release has stored one. The verdict key is unchanged. | |
| `share_of_an_amount_or_the_mask_off_its_polynomial_is_invalid_at_its_member`, `committed_amount_other_than_the_proven_one_fails_its_row`, `altered_section_is_invalid_at_every_member` | They cover seven amounts and the longer section | |
| `files_of_version_1_open_with_their_budgets_and_lines` | Its files have a charge's `cost`. No release has written them. | |
