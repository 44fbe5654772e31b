# A joint loan that the view divided passed its control row

Found by an independent model tester.

**How it showed.** A view multiplied each amount by a holder's share of a half. Each holder counted with half the loan, and was approved.

**Cause.** Totals could be sums over rows or over loans, also where the control relation states each loan's own amounts. Two halves sum to those.

**Fix.** Such a control row counts `row_count` times, and must equal the sum over the view's rows. Independent totals still allow both sums, since nothing says which they are.

**Test.** `hidden_debt::joint_loan_that_the_view_divides_among_its_holders_is_refused`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** A control row that has already summed a joint loan over its holders is refused: it equals the faulty case.
