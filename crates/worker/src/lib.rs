//! Bulwark's worker crate.
