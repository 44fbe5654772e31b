# A bank's other agent rotated to a secret that a replaced agent held

**Bug.** A variant of [LEAK9](bug-rotation-reuses-exposed-secret.md), found by an independent model tester.

**How it showed.** Both agents of a bank had a next root secret. Before `rotate begin`, one was replaced from a backup without it. The authority accepted
the other agent's pending request, and a repeated `rotate root-secret` kept that secret.

**Cause.** The authority had never seen the key, so it could not revoke it. A request named only the replacement of the agent that made it.

**Fix.** A request for a root secret names the last replacement of any agent of the bank. The `install` that first passes that revision deletes a next
secret that the topology does not list.

**Test.** `no_other_agent_rotates_to_a_next_secret_that_a_replaced_agent_held`.

**Cost.** Every agent of the bank needs this release's `install` for that revision. A file with the deleted line must not be copied back afterwards.
