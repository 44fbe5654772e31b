//! Bulwark's node crate.
