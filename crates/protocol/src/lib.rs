//! Bulwark's protocol crate.
