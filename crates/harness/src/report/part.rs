//! The checked result of one load machine, in about 25 bytes for each job.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use bulwark_types::{
    ids::{BankId, NodeId},
    receipt::Jwks,
    time::Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    check::Violations,
    faults::InjectedFault,
    ledger_monitor::{LedgerTotals, StockSample},
    outcome::JobSummary,
    usage::ProcessUsage,
};

/// Starts a part file, and holds the version of its format.
const FILE_HEADER: &[u8] = b"bulwark bench part 2\n";

/// What all parts of one run have in common.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunDescription {
    pub seed: u64,
    pub start_time: Timestamp,
    /// The length of the trace.
    pub duration_seconds: f64,
    pub bank_count: usize,
    pub group_count: usize,
    pub shard_count: usize,
}

/// The cost and the accuracy of one load generator.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct GeneratorStatistics {
    pub cpu_seconds: f64,
    /// From a job's scheduled arrival to its first request.
    pub dispatch_lag_ms: super::Percentiles,
    pub request_count: usize,
    pub callback_count: usize,
}

/// The checked result of the banks of one load machine.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RunPart {
    pub run: RunDescription,
    pub banks: Vec<BankId>,
    pub jwks: Jwks,
    pub jobs: Vec<JobSummary>,
    pub violations: Violations,
    /// The increase over the run, or `None` if the ledger did not settle while this machine watched.
    pub ledger_totals: Option<LedgerTotals>,
    pub stock_samples: Vec<StockSample>,
    pub usage: BTreeMap<NodeId, ProcessUsage>,
    pub faults: Vec<InjectedFault>,
    pub generator: GeneratorStatistics,
}

impl RunPart {
    /// Returns the content of a part file.
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_extend(self, FILE_HEADER.to_vec())?)
    }

    /// Reads the part file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let decode = || {
            let bytes = fs::read(path)?;
            ensure!(
                bytes.starts_with(FILE_HEADER),
                "not a file that this version's --part wrote"
            );
            Ok(postcard::from_bytes(&bytes[FILE_HEADER.len()..])?)
        };
        decode().with_context(|| format!("cannot read {}", path.display()))
    }
}
