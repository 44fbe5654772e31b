# ID schemes are finite templates

## Problem

At 1ae7cd0 a consortium declared a regular expression. That says which texts are IDs, and not which are one borrower. About 950 lines guessed the latter by probing
the pattern with variants of each ID. Three reviews each found a pattern that split a borrower, and four cases were still open (`1-23` and `01-23`; `1124567` and `112-04567`;
separators that are optional only together; two budgets for one position). A fifth was a short and a long form under one pattern. A lookup asked for up to 128 spellings.

## Options

| Option | Decision |
|---|---|
| More rules about patterns | Rejected. `[0-9]{6}/?[0-9]{3,4}` (Czech birth numbers, where the zero counts) and `[0-9]{3}-?[0-9]{4,5}` (padded accounts, where it does not) have one structure. No rule is right for both. |
| Remove all punctuation and zeros | Rejected: `1002.0` becomes `10020`, and `1-23` becomes `12-3`. |
| Regular expressions with capture groups as fields | Rejected: whether a text has two readings needs a product of automata, and the error could hardly be explained. |
| Finite templates | Chosen. Two masks share a text exactly if their sets intersect at each index. A test enumerates all texts of 1,000 random declarations, and agrees on each refusal and key. |

## The key

A prototype used the scheme's name and its padded fields. That changes every stored budget key, and again whenever a scheme is renamed or a number widened.
The *shortest spelling* is as unique, since it has one reading, and is what 1ae7cd0 stored for ordinary patterns. So no budget store or audit log is migrated. Where the two differ,
as under `[0-9]+` with a `width`, the existing rule for a change of the format carries the level over.

The index stores 96 bits: the text itself up to 11 bytes, and otherwise SHA-256. XXH3 would be faster, but a submitter who constructs a collision reads a borrower's position on a new budget.
A random key for each process would prevent that too, but makes keys incomparable between processes.

## Reading what no template matches

The first plan was to refuse it. But the manual of 1ae7cd0 promised `012-34-5674` under `[0-9]{9}`, and spreadsheets damage most exports. So a fixed list of readings is tried, and the
text counts only if all that match are one borrower. `12.000` was 12000 before, and is now unreadable where 12 is an ID too: a `numeric(12,3)` column prints that for 12.

Lost zeros are restored only if one scheme has IDs of digits alone. With 11 and 14 digits, a 13-digit cell has one meaning, but shows that some 11-digit cells have two. Refusing it stops such a book.

## Converting patterns

A pattern is expanded to its masks. Masks that differ in the length of the ID's only number become `#{m,n}`, and those with equal fields one scheme. It is refused if separators might tell borrowers
apart, or if one scheme's IDs can be cut out of another's. The exception is plain numbers that are listed as alternatives, which the manual defined as different borrowers.
The manual's `[0-9]{6}/?[0-9]{3,4}` is refused for the reason in the first table: 1ae7cd0 failed the check of `551011/230` if `551011/0230` had debt, and either conversion would change a verdict.

## Speed

Nanoseconds for one `parse_cell`, in three runs of 200,000 cells, at optimization level 3 on a busy host:

| Template | Cell | ns |
|---|---|---|
| `b-#{1,126}` | `b-7` | 73 to 95 |
| `9{9}` | `000003200` | 117 to 165 |
| `borrower-9{8}`, which needs SHA-256 | `borrower-00000007` | 272 to 286 |
| None | `b-7` | 156 to 159 |
| `9{9}` | `8`, without its zeros | 313 to 473 |
| `9{9}` | `1007.0` | 1,033 to 1,299 |

Only the last two allocate. 20 million such cells take 6 to 26 s of CPU time, against 1.5 to 6 s for exact ones.

## What remains

| Case | Two inputs that look the same |
|---|---|
| A short and a long form that are declared as two schemes, or as `[0-9]{10}\|[0-9]{12}` | Swedish numbers, where they are one person; Russian taxpayer numbers, where they are a company and a person |
| A numeric column under two numeric schemes, in which every ID has lost 0 or 3 zeros. The company's check [now fails](bugs/numeric-type-hides-debt.md). | Company `00043069000100`; person `43069000100` |
| A typing error that fits a template and its check digit | That ID; the borrower who has it |
