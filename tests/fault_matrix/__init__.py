"""Gives each role each single fault on real processes.

See docs/internals/testing.md#the-fault-matrix.
"""
