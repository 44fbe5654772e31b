# A database client's row count misses the loss of a joint holder's row

Found by an independent model tester. It stays open.

**Symptom.** A book ended in a row of totals and `(3 rows affected)`. Its second holder's row was lost, and that holder was approved.

**Cause.** The totals have a joint loan once, so that row adds nothing. The count may be one too high, since a client also counts the row of totals that its query returns.

**No fix keeps the documented forms.** The damaged file is, byte for byte, what a client prints for a correct book with a sole loan. Refusing a count that is one too high would refuse psql's output of the documented query without `TRL`. `TRL,N` has one meaning, and shows the loss.

**Test.** `loss_of_a_joint_holders_row_under_a_clients_row_count_is_refused` is the expected failure.
