# A key file without line breaks was written to the log

**Bug.** LEAK1, found by an independent model tester.

**How it showed.** After `echo $KEY > api-key.pem`, the line `ignored a changed file` had the whole private key as decimal bytes. So had that for
`identity/tls-key.pem`.

**Cause.** The PEM error of rustls carries the offending line, and was displayed. The parser behind rcgen quotes tags and headers in the same way,
which `bulwark install` printed.

**Fix.** `PemError` replaces both libraries' errors with fixed texts, wherever a key, certificate or CRL is read. The errors of x509-parser have no
payload.

**Test.** `the_error_for_a_key_without_line_breaks_has_no_part_of_the_key` (node), which requires the same message for two different keys, and
`the_error_for_a_malformed_key_file_has_no_part_of_the_key` (deploy).

**Cost.** The error no longer says which line is malformed.
