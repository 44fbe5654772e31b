# Removals and rotations by an earlier release had no protection

**Bug.** Variants of LEAK14 and of two rotation bugs, found by an independent model tester. Two are fixed, and one is open.

**How it showed.** After the upgrade, another bank got the number of one that b509b2b had removed. `rotate begin` accepts an old request with a key that
b509b2b retired. A secret that b509b2b last rotated is accepted without its first line.

**Cause.** That release recorded neither removed banks nor retired keys, and its lines have no checksum.

**Fix.** A removed bank's certificate remains in `public/`. `authority add` refuses its number with another TLS key.

A rotation request names the key that it replaces, and the authority refuses one that names another or none. b509b2b overwrote its only copy of a retired
key, so its old requests cannot be told from its new ones.

**Test.** `no_other_bank_gets_a_number_that_the_previous_release_removed` and `no_old_request_readmits_a_key_that_the_previous_release_retired`.

**Cost.** If that bank itself returns with a new TLS key, the authority must delete the certificate, as the error says. This release and b509b2b refuse each
other's rotation requests, so `bulwark rotate` must be run with the authority's release.

**A limit.** A line that b509b2b added is 32 random bytes, as a first line is, and nothing else records the lines before it. So a file without its first line
is exactly the file of a bank that never rotated. The next rotation protects the lines. The authority [refuses a file that contradicts its pin](former-root-secret-line-unchecked.md).
The agent refuses such a file while a [retained job contradicts it](../root-secret-evidence.md).
