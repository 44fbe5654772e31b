# DEPLOY7 and KO7: a revoked token kept working at a ready agent

**Found by** an independent model tester.

**Symptom.** One I/O error during a reload, or an invalid entry elsewhere in `node.toml`, left the former token in force until the next change.

**Cause.** A reload was tried once for each change, and the tokens changed only together.

**Fix.** A failed reload is repeated every second, and from its second failure `/readyz` names the files, which `BulwarkNotReady` reports. An invalid `node.toml` adds no token, and revokes each one that is not a string value in its parsable parts. An empty file counts as unreadable, since an editor may be overwriting it.

**Test.** `failed_reload_is_a_fault_and_is_repeated_without_a_change` and `invalid_file_revokes_the_tokens_that_it_lacks_and_no_others`.

**Cost.** An agent with an invalid file is not ready, so a load balancer drops it although it still serves. A typo on a token's own line revokes that token.

**A regression of that fix**, which a second independent model tester found: only the `[agent]` table was still validated, and a UTF-16 copy of the file revoked every token. Every process now validates the whole file, and a text with a zero byte revokes nothing. Test: `configuration_that_would_fail_a_start_is_a_fault`.
The same tester showed that a change between the start's read and the watch's first read was never applied. The first text is now applied too: `text_that_has_changed_during_the_start_is_applied`.
