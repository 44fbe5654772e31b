"""Black-box check of promises P1 to P11 on a real cluster. See docs/concepts/guarantees.md."""
