//! Bulwark's harness crate.
