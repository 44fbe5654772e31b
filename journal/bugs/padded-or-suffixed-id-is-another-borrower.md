# A padded or suffixed ID was another borrower's

Found by an independent model tester. Each approved debtors.

| Symptom | Cause | Fix |
|---|---|---|
| Under `9{11}` and `9{14}`, Db2's `+00043069000100.` made every person a company | A formatted number had readings with more zeros, and none with fewer | Its zeros select no scheme, so it has both readings, and is refused |
| PostgreSQL's `lpad(id::text, 14, '0')` did the same | No cell shows that padding, and a bank with only companies has the same view | A row under the padded form fails the check of the shorter ID, as the unpadded form already did for the longer one |
| `012-34-5678-1` was read as `123-45-6781`, and `932.010.470-56.000` as a company | Only single parts were tested for being an ID, and the joined digits also lost a leading zero | No run of parts may be an ID, and the joined digits must be one as they are |

**Tests.** `suffix_or_padding_makes_no_other_borrower`, `id_that_a_numeric_type_has_changed_hides_no_debt`, and the tester's three scripts.

**Cost.** A person's check fails if a bank without `has_exact_ids` has a company with the same digits after its zeros. A cell with both surplus zeros and foreign separators is unreadable.
