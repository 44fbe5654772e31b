# A root-secret rotation during an upgrade made every check expire

**Bug.** A regression from the [check of a secret's former lines](former-root-secret-line-unchecked.md), found by an independent model tester. No release has it.

**How it showed.** This release's commands rotated the secret of an agent that still ran b509b2b. The agent was ready and showed each revision. After
`finish`, 16 of 16 checks of two banks expired, and the agent could not restart. An upgraded agent could likewise not go back.

**Cause.** The new line had the prefix `chained` and another derivation of its key, so the agent ignored the file and kept the retired secret.

**Fix.** The line has 64 digits and the former derivation. Its last 12 bytes are a marker and a checksum of the former lines. The marker tells it from
an earlier release's line also when those lines are lost.

**Tests.** `a_rotated_secret_has_the_syntax_of_the_previous_release`; `the_topology_lists_a_rotated_secret_only_with_all_of_its_former_lines` is unchanged.

**Cost.** A rotated secret has 160 random bits instead of 256. Its Ed25519 and X25519 keys have a strength of 128.
