//! Bulwark's transport crate.
