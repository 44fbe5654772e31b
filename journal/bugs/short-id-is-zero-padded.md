# A short form of an ID was padded into another borrower's (SOURCE1)

**Found by** an independent model tester.

**Symptom.** Under the manual's own Swedish templates, a book of ten-digit IDs passed `book check`, and all of its debtors were approved.

**Cause.** `list_readings` padded any shorter number of a cell with zeros. It took lost zeros for the only reading, but `8013011234` is also short for `198013011234`, and a number without its check digit looks the same.

| Option | Decision |
|---|---|
| Pad if the book also has IDs of full length | Rejected: a book can join a system with the short form and one with the long form. |
| Pad, and fail each check whose ID ends in a padded cell | Rejected: by my estimate a fifth of all checks fail under nine digits and 100 million borrowers, and it misses a form that lacks its last digits. |
| Pad only one digit | Rejected: that is the length of an ID without its check digit. |
| Never add a digit | Chosen. Books and requests now have one rule, and `Origin` is gone. `#{m,n}` already declares that zeros do not count. |

**Cost.** A book that has lost leading zeros was read, and is now refused until its export pads them or the consortium declares `#{m,n}`. Seven tests that relied on the padding now use padded cells or such a template.

**Test.** `short_form_of_an_id_is_not_padded_into_another_id`. I saw it fail with the padding restored.
