//! Bulwark's agent crate.
