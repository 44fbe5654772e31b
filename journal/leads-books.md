# Leads in books and queries

An independent model tester suspected these from reading, and ran none.

- da5a002 may miss holder lists that were detected before: `A123456(7),B123456(8)`, and IDs joined by an en dash.
- It may refuse a book whose undeclared timestamps, such as `2024-01-05T10:30:15`, contain small sequential IDs.
- 6c94b03 may miss functions with a SQL-standard body, whose `prosrc` is empty, and refuse one whose comment or parameter equals a table's name.
- 0634694 may merge `123456-78` and `12345678` under `[0-9]{6,8}(-[0-9]{2})?|[0-9]{4}-[0-9]{2}`.
