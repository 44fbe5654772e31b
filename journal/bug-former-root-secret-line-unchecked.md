# Nothing checked the former lines of a root secret

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** After a rotation, an agent started with a flipped bit in the file's first line, or with only the newest line. A retry got a second
job and fee, and exhausted query budgets were full again.

**Cause.** Job IDs and borrower digests derive from the first line, and the topology's key only from the line in use.

**Fix.** A rotation adds a `chained` line, whose signing key derives from all lines up to it. Every existing comparison with the topology then covers
the whole file: the start, `install`, `authority add` and `replace`. A digest in the topology would have needed a check in each of these.

**Test.** `the_topology_lists_a_rotated_secret_only_with_all_of_its_former_lines`.

**Cost.** An agent of an earlier release cannot read a file with such a line. A secret that such a release rotated is protected only from its next
rotation.
