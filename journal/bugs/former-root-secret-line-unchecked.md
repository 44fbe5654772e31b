# Nothing checked the former lines of a root secret

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** After a rotation, an agent started with a flipped bit in the file's first line, or with only the newest line. A retry got a second
job and fee, and exhausted query budgets were full again.

**Cause.** Job IDs and borrower digests derive from the first line, and the topology's key only from the line in use.

**Fix.** The line that a rotation adds has a checksum of all lines before it, which the parser verifies. That covers the start, `install` and
`keygen`. A digest in the topology would have needed a check in each of these. A first fix [broke the rolling upgrade](rotated-secret-stops-earlier-agent.md).

**Test.** `the_topology_lists_a_rotated_secret_only_with_all_of_its_former_lines`.

**Secrets that b509b2b rotated.** Their lines have no checksum, so an agent records the lines' verifying keys in its data directory, and does not start if a
recorded line now has other lines before it. The error names the record, which the operator can delete, so an intact secret is never locked out. That is why a checksum in
the ledger was rejected. `a_restart_needs_the_former_lines_of_a_secret_that_the_previous_release_rotated` failed without the record.

**Earlier damage.** The topology and the authority of b509b2b keep no key of a former line, so the agent [compares the file with its retained jobs](../root-secret-evidence.md).

**The authority (KS18).** It saw only the key of the line in use, so it replaced a running agent with one that could not start. A join request now has the fingerprint of all lines. `add` and `replace`
refuse one that contradicts the record, and `replace` pins that of a new secret or a recorded loss. `a_secret_that_the_previous_release_rotated_needs_its_former_lines` was an expected failure.
It now asserts the refusal itself, instead of a comparison with the topology, which has no fingerprints. Damage from before the first pin that no retained job shows [cannot be detected](../root-secret-evidence.md#damaged-lines).
