# Leads in books and queries

An independent model tester suspected these from reading.

- Holder lists that da5a002 missed, and timestamps that it refused: [confirmed and fixed](bugs/holder-list-hides-co-borrower.md).
- Two borrowers that 0634694 merged: [confirmed and fixed](bugs/alternation-splits-borrower.md) for IDs with a letter. A number of eight or more digits
  loses all punctuation by design, if the pattern also matches without any.
