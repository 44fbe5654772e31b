# A new bank inherited a removed bank's account

**Bug.** LEAK14, found by an independent model tester.

**How it showed.** After `authority remove bank-02`, another bank was added under that number. It saw the former bank's fees, callbacks and spent
budgets.

**Cause.** The topology kept no record of a removed bank, and the ledger and the budgets identify a bank by its number.

**Fix.** `removed_banks` keeps the number with its verifying keys. `authority add` accepts it again only with one of those keys. A bank that an
earlier release removed is [recognized by its certificate](key-changes-before-upgrade.md).

**Test.** `only_the_removed_bank_itself_gets_its_number_again`.

**Cost.** The file [`key-history.json`](revision-stops-earlier-release.md).
