# Nothing checked the former lines of a root secret

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** After a rotation, an agent started with a flipped bit in the file's first line, or with only the newest line. A retry got a second
job and fee, and exhausted query budgets were full again.

**Cause.** Job IDs and borrower digests derive from the first line, and the topology's key only from the line in use.

**Fix.** The line that a rotation adds has a checksum of all lines before it, which the parser verifies. That covers the start, `install` and
`keygen`. A digest in the topology would have needed a check in each of these. A first fix [broke the rolling upgrade](bug-rotated-secret-stops-earlier-agent.md).

**Test.** `the_topology_lists_a_rotated_secret_only_with_all_of_its_former_lines`.

**Cost.** A secret that an earlier release rotated is protected only from its next
rotation.
