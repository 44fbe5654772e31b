"""Gives each role each single fault on real processes. See docs/testing.md#the-fault-matrix."""
