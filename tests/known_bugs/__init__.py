"""Open bugs. Each test checks the promised behaviour, and is expected to raise `KnownBugError`."""
