"""Black-box check of promises P1 to P10 on a real cluster. See docs/guarantees.md."""
