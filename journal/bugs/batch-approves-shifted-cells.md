# TOOL1: `bulwark batch` approved a loan on 480 cents for `480,000`

**Found by** an independent model tester.

**Symptom.** A row with an unquoted `480,000` and an empty optional last cell was read as a payment of 480 and the reference `000`, and the command exited with 0.

**Cause.** Surplus cells were refused only if they were not empty, and missing ones never.

**Fix.** A row has as many cells as the header, unless the last column is required: a shift then moves a value out of the columns, which was always refused. Short rows are refused too, since in such a file a shifted row has the header's length.

**Test.** `error_names_the_line_and_the_column`.

**Cost.** A file that omits empty optional cells at the end of a row is now refused.
