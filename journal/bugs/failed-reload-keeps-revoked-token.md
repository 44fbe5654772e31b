# DEPLOY7 and KO7: a revoked token kept working at a ready agent

**Found by** an independent model tester.

**Symptom.** One I/O error during a reload, or an invalid entry elsewhere in `node.toml`, left the former token in force until the next change.

**Cause.** A reload was tried once for each change, and the tokens changed only together.

**Fix.** A failed reload is repeated every second, and from its second failure `/readyz` names the files, which `BulwarkNotReady` reports. An invalid `node.toml` adds no token, and revokes each one that is not a string value in its parsable parts. An empty file counts as unreadable, since an editor may be overwriting it.

**Test.** `failed_reload_is_a_fault_and_is_repeated_without_a_change` and `invalid_file_revokes_the_tokens_that_it_lacks_and_no_others`.

**Cost.** An agent with an invalid file is not ready, so a load balancer drops it although it still serves. A typo on a token's own line revokes that token.
