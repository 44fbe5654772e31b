//! Bulwark's ledger crate.
