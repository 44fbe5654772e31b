# Removals and rotations by an earlier release had no protection

**Bug.** Variants of LEAK14 and of two rotation bugs, found by an independent model tester. The first is fixed, and two are open.

**How it showed.** After the upgrade, another bank got the number of one that b509b2b had removed. `rotate begin` accepts an old request with a key that
b509b2b retired. A secret that b509b2b last rotated is accepted without its first line.

**Cause.** That release recorded neither removed banks nor retired keys, and its lines have no checksum.

**Fix.** A removed bank's certificate remains in `public/`. `authority add` refuses its number with another TLS key.

**Test.** `no_other_bank_gets_a_number_that_the_previous_release_removed`.

**Cost.** If that bank itself returns with a new TLS key, the authority must delete the certificate, as the error says.

**Open.** b509b2b overwrote its only copy of a retired key, and its rotated line cannot be told from a first line. So delete the requests from before
the upgrade; the next rotation protects the lines. `no_old_request_readmits_a_key_that_the_previous_release_retired` and
`a_secret_that_the_previous_release_rotated_needs_its_former_lines` are expected to fail.
