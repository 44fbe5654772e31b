//! Fault schedules: reading, and generation of random pauses.

use std::{
    collections::BTreeSet, fmt, ops::RangeInclusive, path::Path, str::FromStr, time::Duration,
};

use anyhow::{Result, ensure};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{AgentId, NodeId, ParseIdError, ReplicaId, ShardId},
};
use rand::{Rng, seq::IndexedRandom};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::json_lines::{MAX_TIME_MS, TimedRecord, read_records};

const MIN_MBIT_PER_SECOND: f64 = 0.001;
const MAX_MBIT_PER_SECOND: f64 = 1e6;

/// What a fault does to its target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Action {
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGKILL, then restart.
    Kill,
    /// SIGTERM, then restart.
    Terminate,
    /// Kill, then restart with an empty data directory.
    Wipe,
    /// Kill, then restart with the data directory as it was at the start of the run.
    Rollback,
    /// No bytes pass between the target and any other process of the cluster.
    Isolate,
    /// Everything that the target sends arrives `delay_ms` later.
    NetworkDelay,
    /// The target's total traffic is limited to `mbit_per_second` in each direction.
    NetworkLimit,
    /// The target's wall clock is shifted by `offset_ms`.
    ClockSkew,
    /// The target's writes to files fail with `ENOSPC`.
    DiskFull,
    /// The target's `fsync` calls block.
    DiskStall,
    /// Each `fsync` call of the target takes `delay_ms` longer.
    DiskDelay,
    /// The bank's webhook answers 503.
    CallbackOutage,
    /// The bank's webhook accepts requests and does not answer.
    CallbackStall,
}

impl Action {
    /// Returns whether the target does not run during the fault.
    pub fn ends_process(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::Terminate | Self::Wipe | Self::Rollback
        )
    }

    /// Returns whether the action needs the shim in its target.
    pub fn needs_shim(self) -> bool {
        matches!(
            self,
            Self::Isolate
                | Self::NetworkDelay
                | Self::NetworkLimit
                | Self::ClockSkew
                | Self::DiskFull
                | Self::DiskStall
                | Self::DiskDelay
        )
    }
}

/// A process, or the role that selects one when the fault starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) enum Target {
    Process(NodeId),
    Leader(ShardId),
}

impl Target {
    /// Returns every process that the target can resolve to.
    pub fn list_candidates(self) -> Vec<NodeId> {
        match self {
            Self::Process(node) => vec![node],
            Self::Leader(shard) => (0..REPLICA_COUNT as u8)
                .map(|replica| NodeId::Ledger(ReplicaId { shard, replica }))
                .collect(),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = ParseIdError;

    fn try_from(text: String) -> Result<Self, ParseIdError> {
        let shard = text
            .strip_prefix("ledger:")
            .and_then(|rest| rest.strip_suffix(":leader"));
        match (shard.and_then(|shard| shard.parse().ok()), text.parse()) {
            (Some(shard), _) => Ok(Self::Leader(ShardId(shard))),
            (None, Ok(bank)) => Ok(Self::Process(NodeId::Agent(AgentId { bank, index: 0 }))),
            (None, Err(_)) => NodeId::from_str(&text).map(Self::Process),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Process(node) => node.fmt(formatter),
            Self::Leader(shard) => write!(formatter, "ledger:{shard}:leader"),
        }
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

/// One line of a fault schedule.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    pub at_ms: f64,
    pub action: Action,
    pub target: Target,
    /// `None` lasts until the measurement is over.
    pub duration_ms: Option<f64>,
    pub offset_ms: Option<i32>,
    pub delay_ms: Option<u16>,
    pub mbit_per_second: Option<f64>,
}

impl TimedRecord for Fault {
    fn get_time_ms(&self) -> f64 {
        self.at_ms
    }
}

impl Fault {
    /// Returns how long the fault lasts, or `None` if it does not end.
    pub fn get_duration(&self) -> Option<Duration> {
        self.duration_ms
            .map(|duration_ms| Duration::from_secs_f64(duration_ms / 1e3))
    }

    fn validate(&self, nodes: &BTreeSet<NodeId>) -> Result<()> {
        let target = self.target;
        ensure!(
            target
                .list_candidates()
                .iter()
                .all(|node| nodes.contains(node)),
            "target {target} is not in the cluster"
        );
        if let Some(duration_ms) = self.duration_ms {
            ensure!(
                (0.0..=MAX_TIME_MS).contains(&duration_ms),
                "duration_ms is {duration_ms}, but must be 0 to {MAX_TIME_MS}"
            );
        }
        ensure!(
            self.offset_ms.is_some() == (self.action == Action::ClockSkew),
            "clock_skew needs offset_ms, and no other action takes it"
        );
        ensure!(
            self.delay_ms.is_some()
                == matches!(self.action, Action::DiskDelay | Action::NetworkDelay),
            "disk_delay or network_delay needs delay_ms, and no other action takes it"
        );
        ensure!(
            self.mbit_per_second.is_some() == (self.action == Action::NetworkLimit),
            "network_limit needs mbit_per_second, and no other action takes it"
        );
        if let Some(rate) = self.mbit_per_second {
            ensure!(
                (MIN_MBIT_PER_SECOND..=MAX_MBIT_PER_SECOND).contains(&rate),
                "mbit_per_second is {rate}, but must be {MIN_MBIT_PER_SECOND} to {MAX_MBIT_PER_SECOND}"
            );
        }
        let is_callback_fault =
            matches!(self.action, Action::CallbackOutage | Action::CallbackStall);
        ensure!(
            !is_callback_fault
                || matches!(
                    target,
                    Target::Process(NodeId::Agent(AgentId { index: 0, .. }))
                ),
            "a callback fault needs a target such as bank:bank-07, not {target}"
        );
        Ok(())
    }
}

/// Reads and validates the schedule at `path`, for a cluster of `nodes`.
pub(crate) fn read_schedule(path: &Path, nodes: &BTreeSet<NodeId>) -> Result<Vec<Fault>> {
    read_records(path, |fault: &Fault| fault.validate(nodes))
}

/// The parameters of random pauses.
pub(crate) struct PausePlan {
    /// The share of the targets that pause in one minute.
    pub percent_per_minute: f64,
    /// Durations are log-uniform in this range.
    pub duration_range_ms: RangeInclusive<u32>,
    pub run_duration_ms: f64,
}

/// Draws Poisson pauses of uniformly chosen `targets`.
pub(crate) fn generate_pauses(
    plan: &PausePlan,
    targets: &[NodeId],
    rng: &mut impl Rng,
) -> Vec<Fault> {
    let rate_per_ms = plan.percent_per_minute / 100.0 * targets.len() as f64 / 60_000.0;
    let [min_log, max_log] = [plan.duration_range_ms.start(), plan.duration_range_ms.end()]
        .map(|&duration_ms| f64::from(duration_ms.max(1)).ln());
    let mut at_ms = 0.0;
    std::iter::from_fn(|| {
        at_ms += rng.sample::<f64, _>(Exp1) / rate_per_ms;
        Some(Fault {
            at_ms: at_ms.round(),
            action: Action::Pause,
            target: Target::Process(*targets.choose(rng)?),
            duration_ms: Some(rng.random_range(min_log..=max_log).exp().round()),
            offset_ms: None,
            delay_ms: None,
            mbit_per_second: None,
        })
    })
    .take_while(|fault| fault.at_ms < plan.run_duration_ms)
    .collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn read_line(line: &str) -> Result<Vec<Fault>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), format!(r#"{{"at_ms": 5, {line}}}"#)).unwrap();
        let mut nodes = BTreeSet::from_iter(Target::Leader(ShardId(0)).list_candidates());
        nodes
            .extend(["bank:bank-07", "bank:bank-07:1"].map(|name| name.parse::<NodeId>().unwrap()));
        read_schedule(file.path(), &nodes)
    }

    #[test]
    fn targets_are_processes_banks_or_leaders() {
        for (text, expected) in [
            ("ledger:0:leader", "ledger:0:leader"),
            ("ledger:0:4", "ledger:0:4"),
            ("bank:bank-07", "bank:bank-07"),
            ("bank:bank-07:1", "bank:bank-07:1"),
            ("bank-07", "bank:bank-07"),
        ] {
            let faults = read_line(&format!(r#""action": "kill", "target": "{text}""#)).unwrap();
            assert_eq!(faults[0].target.to_string(), expected);
        }
    }

    #[test]
    fn invalid_faults_are_refused_by_name() {
        for (line, expected) in [
            (
                r#""action": "kill", "target": "ledger:1:leader""#,
                "not in the cluster",
            ),
            (
                r#""action": "kill", "target": "worker:0""#,
                "not a valid process name",
            ),
            (
                r#""action": "crash", "target": "ledger:0:1""#,
                "unknown variant `crash`",
            ),
            (
                r#""action": "clock_skew", "target": "ledger:0:1""#,
                "needs offset_ms",
            ),
            (
                r#""action": "network_delay", "target": "ledger:0:1""#,
                "needs delay_ms",
            ),
            (
                r#""action": "network_limit", "target": "ledger:0:1""#,
                "needs mbit_per_second",
            ),
            (
                r#""action": "network_limit", "target": "ledger:0:1", "mbit_per_second": 0"#,
                "mbit_per_second is 0",
            ),
            (
                r#""action": "callback_outage", "target": "ledger:0:1""#,
                "such as bank:bank-07",
            ),
            (
                r#""action": "pause", "target": "ledger:0:1", "duration_ms": -1"#,
                "duration_ms is -1",
            ),
        ] {
            let message = format!("{:#}", read_line(line).unwrap_err());
            assert!(
                message.contains("line 1") && message.contains(expected),
                "{message}"
            );
        }
    }

    #[test]
    fn pauses_have_the_requested_rate_and_durations() {
        let mut plan = PausePlan {
            percent_per_minute: 20.0,
            duration_range_ms: 50..=30_000,
            run_duration_ms: 60_000_000.0,
        };
        let targets = Target::Leader(ShardId(0)).list_candidates();
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let faults = generate_pauses(&plan, &targets, rng);
        assert!((900..1100).contains(&faults.len()));
        assert!(
            faults
                .iter()
                .all(|fault| (50.0..=30_000.0).contains(&fault.duration_ms.unwrap()))
        );
        plan.percent_per_minute = 0.0;
        assert!(generate_pauses(&plan, &targets, rng).is_empty());
    }
}
