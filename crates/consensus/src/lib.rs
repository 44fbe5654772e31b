//! Bulwark's consensus crate.
