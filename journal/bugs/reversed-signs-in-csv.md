# Reversed signs hid debt

BOOK16 and the CSV part of BOOK17, found by an independent model tester.

## How it showed

A wholly negative variable-rate column, negative balances in up to half of the rows, or a wholly negative book of under five rows, counted as no debt.

## Cause

Each negative balance became zero by itself, and signs were counted only in the first column, from five rows on.

## Fix

A row with both a negative and a positive amount is unusable, from either source: a credit has no payment and no variable-rate debt. Signs are counted
in both balance columns, and a book with a negative balance and no positive one is refused at any size.

## Tests

`reversed_signs_are_not_zero_debt`.

## Cost

A real credit balance whose row still has a scheduled payment now fails that borrower's checks.

## What remains

`b-1,-2500,0,0` is the same text for a credit and for a reversed debt without a payment. Likewise `1200.00` under `allow_zero_decimals`. Required
totals now detect a cut under `allow_missing_line_break`.

`reversed_sign_in_a_row_without_a_payment_is_not_zero_debt` builds both files, and is expected to fail. It also shows that totals from the
bank's records detect a sign that only the export reverses. Failing every credit balance by default was rejected, since ordinary books have them.
