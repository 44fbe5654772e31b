# A book that arrived during an upgrade was not compared by its sums

BOOK29, found by an independent model tester.

## How it showed

A book in dollars replaced one of 300 rows while an agent of 1cbca2c was stopped for its upgrade, and a debtor was approved.

## Cause

That release's baseline has no sums, and their comparison was skipped.

## Fix

With such a baseline of 100 rows or more, a file that changed after the baseline was written needs confirmation.

## Tests

`successor_of_a_baseline_without_sums_needs_a_confirmation`.

## Cost

An upgrade directly from 1cbca2c can need one confirmation, which `book check --config` shows beforehand.
