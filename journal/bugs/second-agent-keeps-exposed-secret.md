# A bank's other agent rotated to a secret that a replaced agent held

**Bug.** A variant of [LEAK9](rotation-reuses-exposed-secret.md), found by an independent model tester.

**How it showed.** Both agents of a bank had a next root secret. Before `rotate begin`, one was replaced from a backup without it. The authority accepted
the other agent's pending request, and a repeated `rotate root-secret` kept that secret.

**Cause.** The authority had never seen the key, so it could not revoke it. A request named only the replacement of the agent that made it.

**Fix.** A request for a root secret names the last replacement of any agent of the bank. The `install` that first passes that revision deletes a next
secret that the topology does not list.

**Test.** `no_other_agent_rotates_to_a_next_secret_that_a_replaced_agent_held`.

**Variant.** An independent model tester showed that an added agent kept the secret if its first `install` followed the replacement. A first `install` now counts as
passing that revision: `an_agent_that_is_first_installed_after_a_replacement_discards_its_next_secret`. It cannot tell the secret's age, so an agent that is
added between `rotate root-secret` and `begin`, at a bank that has ever replaced one, needs the file copied again.

**Cost.** Every agent of the bank needs this release's `install` for that revision. A file with the deleted line must not be copied back afterwards.
