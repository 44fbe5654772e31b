# `source = "none"` ignored a configured book

Found by an independent model tester.

## How it showed

A bank added `path` to `[agent.positions]` and left `source = "none"`. The agent was ready, and the book's debtor was approved.

## Cause

serde does not apply `deny_unknown_fields` to a unit variant of an internally tagged enum.

## Fix

The variant is an empty struct.

## Tests

`source_without_positions_refuses_the_keys_of_a_book`.

## Cost

An agent with such keys no longer starts.
