# A column with a table's qualified name broke the printed SQL

Found by an independent model tester.

**How it showed.** With `FROM loan.loan JOIN loan.borrower ON borrower.id = loan.borrower`, psql stopped with a syntax error.

**Cause.** The copy of a view's text replaced every token that equals a relation's qualified name, including the column `loan.borrower`.

**Fix.** Only a token that starts an item of a `FROM` clause is replaced. That deleted the exception for a type after `::`.

**Tests.** `plans::column_with_the_qualified_name_of_a_table_is_not_replaced`, and `only_relations_start_an_item_of_a_from_clause`.

**Cost.** None.
