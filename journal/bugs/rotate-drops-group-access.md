# `rotate` made a group-readable file unreadable

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** With `root:bulwark 0640` files, every command succeeded, and the agent kept the former token and root secret.

**Cause.** A replaced file kept only its owner, and got mode 0600.

**Fix.** It keeps its mode and its group, and is written through a symbolic link. An agent that cannot load the secret of its topology is now [not
ready](retired-root-secret-reloaded.md). POSIX ACL entries are still not copied.

**Test.** `a_rotation_keeps_the_mode_and_the_symbolic_link_of_a_secret_file`.

**Cost.** A rotation no longer tightens the mode that an operator has set.
