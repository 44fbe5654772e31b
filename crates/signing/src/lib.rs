//! Bulwark's signing crate.
