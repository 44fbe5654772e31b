# psql misread the printed SQL in a LATIN1 database

Found by an independent model tester.

**How it showed.** A `UNION` branch had the condition `status = 'débloqué'` and amounts in dollars. `check-database` passed, and its debtor was approved.

**Cause.** The script is UTF-8, and psql without a terminal uses the database's encoding. The installed branch had another literal, and returned no row. The stored definition had only an ASCII hash of the branch, so it still matched.

**Fix.** The script sets `client_encoding`. The definition also has each branch's characters outside ASCII, so a tool that converts the script before it runs gives a refusal.

**Test.** `units::literal_of_a_branch_is_installed_in_any_encoding`.

**Cost.** None.
