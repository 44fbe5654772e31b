//! Bulwark's mpc crate.
