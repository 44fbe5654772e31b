# A running agent reloaded a retired root secret

**Bug.** RESULT6, found by an independent model tester.

**How it showed.** After a rotation, the backup from before `switch` was written back. The agent returned to the retired secret and stayed ready, and
20 of 20 checks of another bank ended as `input_invalid`.

**Cause.** The file's `next` marker decided which line was in use, and only a start compared the keys with the topology.

**Fix.** The topology decides: a `next` line that it has switched to is in use. A root secret or TLS key that it does not list is not loaded, and both
are read again after each revision. A process whose keys in use are not listed is not ready.

**Test.** `a_root_secret_is_reloaded_only_if_it_keeps_the_former_versions_and_is_listed` replaces a test which required that an unlisted secret is put
into use. Also `an_unlisted_tls_key_is_not_reloaded_and_one_in_use_is_a_fault`.

**Cost.** One key derivation per second and process.
