# A second installation by a superuser broke every read

SOURCE25, found by an independent model tester.

**How it showed.** The script succeeded, and each read then failed with SQLSTATE 42501.

**Cause.** The script created the log's table again under the new role, and kept the owner of the `SECURITY DEFINER` functions that read it.

**Fix.** The script takes the role of the first installation's owner. A role that cannot do so gets an error, and changes nothing.

**Test.** `installation::superuser_can_run_the_owners_script_again`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** To give the change log another owner, drop its schema first.
