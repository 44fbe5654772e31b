# A half-overwritten book was accepted by the former book's controls

BOOK23, found by an independent model tester.

## How it showed

A fixed-width book was overwritten without truncation. The former `TRL` line still matched, and debtors of both books were approved.

## Cause

Matching controls counted as proof that the writer had finished. The property test shows that the former totals can match too, so requiring both is
not enough.

## Fix

Such a write keeps the inode and the length until it passes the former end. A file with the inode and the length of the last accepted book, and other
rows, needs `touch`, unless a control below its rows has changed. inotify's close event was rejected, since a killed writer closes the file too.

## Tests

`cut_overwritten_or_reordered_book_never_has_less_debt_under_default_settings`.

## Cost

An export that is written in place with exactly the former length can need `touch`. The baseline has two more members, which b509b2b ignores.
