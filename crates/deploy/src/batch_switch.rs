//! The option that selects the path of an agent's own checks.

/// The environment variable of [`BatchSwitch`], which child processes inherit.
pub const BATCHES_VARIABLE: &str = "BULWARK_BATCHES";

// Batches share each message, fsync and proof among up to 64 checks, and save five hops. They are off until
// they have passed every fault test. Turn them on to test or measure them, once every process has this
// release. See `journal/batch-protocol.md`.
#[allow(missing_docs, reason = "clap would print it as each command's summary")]
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct BatchSwitch {
    /// Submit checks through batches that the shard's leader collects
    #[arg(long = "batches", env = BATCHES_VARIABLE, hide_env_values = true)]
    pub uses_batches: bool,
}
