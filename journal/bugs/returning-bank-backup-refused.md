# A removed bank could not return with its backup

**Bug.** A gap between the fixes of LEAK8 and LEAK14, found by an independent model tester.

**How it showed.** A bank rotated its root secret, was removed, and returned with the backup that the rotation had asked for. `authority add` refused
it as another bank.

**Cause.** The backup has the secret in use as its `next` line, which was compared only with members' keys.

**Fix.** It is also compared with the removed bank's key.

**Test.** `a_removed_bank_returns_with_a_backup_from_before_the_switch`.

**Cost.** None.
