//! Bulwark's deploy crate.
