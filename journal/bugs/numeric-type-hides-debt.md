# A numeric type moved debt to another valid ID

**Symptom.** Under `9{11}` and `9{14}`, the debtor `00043069000100` was approved if the book had the text `43069000100`. Under `9{16}`, `4000000000000117` was approved if the book had
`4000000000000110`, unless over nine tenths of a file's IDs looked rounded. PostgreSQL had no rule for rounded text at all.

**Wrong guess.** Both were listed as limits, since the book equals a correct one in which the other ID has the loan. That shows that no verdict is right for both books. It does not show that the agent must approve.

| Option | Decision |
|---|---|
| Refuse such a declaration | Rejected: it excludes Brazilian and Czech IDs, and every number of over 15 digits. |
| Count the row for both readings | Rejected: it [declines a borrower on another's debt](column-name-gives-other-borrowers-debt.md), and gives a second budget for locating that debt. |
| Refuse a book with any such row | Rejected: a tenth of all 16-digit IDs end in 0, so every bank would turn the rule off. |
| Trust a book in which some ID has its zeros or its last digit | Rejected: a book can join two systems, of which one has a numeric column. |
| Fail only the check whose ID can have become a holder's | Chosen, in the index that both sources share. It replaces the CSV reader's own rule. |

**Cost.** A correct book fails the same checks until its bank sets `has_exact_ids`: nearly all of them if IDs of over 15 digits are consecutive, and few if they are sparse.
Such a failure shows that one of a few other IDs has a loan somewhere. A lookup parses its ID twice. Free-form IDs keep their rules, since a trial cluster's files must work unchanged.

**Test.** `id_that_a_numeric_type_has_changed_hides_no_debt`.
