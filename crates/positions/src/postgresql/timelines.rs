//! Remembers each promotion of a standby, so that a former primary is never used again.

use std::{collections::BTreeMap, fs, io::ErrorKind, path::Path};

use anyhow::{Result, ensure};
use bulwark_types::book::Timeline;
use serde::{Deserialize, Serialize};

use super::connection::{DatabaseId, ServerState};
use bulwark_storage::replace_file;

/// In the agent's data directory.
pub const FILE_NAME: &str = "postgresql-timelines.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct NewestTimeline {
    timeline: u32,
    /// It first appeared while a primary of an earlier timeline was running, so either can have the loans.
    is_ambiguous: bool,
    /// It first appeared on a primary while no listed host had been the previous one, which may still run.
    #[serde(default)]
    has_unlisted_predecessor: bool,
    /// The label of the last host that was a primary on it.
    primary_host: Option<String>,
    /// When that host's server started.
    primary_start_time_us: Option<i64>,
    /// The same for the previous timeline. A primary that still has it ran throughout the promotion.
    predecessor_start_time_us: Option<i64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timelines {
    format_version: u32,
    /// By system identifier.
    systems: BTreeMap<i64, NewestTimeline>,
}

impl Timelines {
    pub fn load_file(data_directory: &Path) -> Result<Self> {
        let timelines = match fs::read(data_directory.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Self {
                format_version: FORMAT_VERSION,
                systems: BTreeMap::new(),
            },
            bytes => serde_json::from_slice(&bytes?)?,
        };
        ensure!(
            timelines.format_version == FORMAT_VERSION,
            "format_version is {}, expected {FORMAT_VERSION}",
            timelines.format_version
        );
        Ok(timelines)
    }

    pub fn save_file(&self, data_directory: &Path) -> Result<()> {
        Ok(replace_file(
            &data_directory.join(FILE_NAME),
            &serde_json::to_vec(self)?,
        )?)
    }

    /// `servers` has the state of each host of `labels`, or `None` if it did not answer.
    /// With `lists_primary`, one of them is a primary in any working setup.
    pub fn record_servers(
        &mut self,
        servers: &[Option<ServerState>],
        labels: &[String],
        lists_primary: bool,
    ) {
        let mut timelines = BTreeMap::new();
        for ServerState { database, .. } in servers.iter().flatten() {
            let timeline = timelines.entry(database.system_identifier).or_default();
            *timeline = database.timeline.max(*timeline);
        }
        for (system_identifier, timeline) in timelines {
            let mut earlier_primaries = servers.iter().flatten().filter(|server| {
                !server.is_standby
                    && server.database.system_identifier == system_identifier
                    && server.database.timeline < timeline
            });
            let has_earlier_primary = earlier_primaries.clone().next().is_some();
            let database = DatabaseId {
                system_identifier,
                timeline,
            };
            let primary_index = servers.iter().position(|server| {
                server.is_some_and(|server| !server.is_standby && server.database == database)
            });
            let newest = self.systems.entry(system_identifier).or_default();
            let is_resolved = (newest.is_ambiguous && !has_earlier_primary)
                || (newest.has_unlisted_predecessor && timeline < newest.timeline);
            if is_resolved && servers.iter().all(Option::is_some) {
                *newest = NewestTimeline::default();
            }
            if timeline > newest.timeline {
                let is_listed = match newest.primary_host.take() {
                    Some(host) => labels.contains(&host),
                    // The agent has only seen standbys of that timeline.
                    None => lists_primary && servers.contains(&None),
                };
                newest.has_unlisted_predecessor |= newest.timeline > 0
                    && primary_index.is_some()
                    && !(is_listed || has_earlier_primary);
                newest.timeline = timeline;
                newest.is_ambiguous |= has_earlier_primary;
                newest.predecessor_start_time_us = newest.primary_start_time_us.take();
            }
            newest.is_ambiguous |= earlier_primaries
                .any(|server| Some(server.start_time_us) == newest.predecessor_start_time_us);
            if let Some(index) = primary_index.filter(|_| timeline == newest.timeline) {
                newest.primary_host = Some(labels[index].clone());
                newest.primary_start_time_us = servers[index].map(|server| server.start_time_us);
            }
        }
    }

    /// Returns the newest timeline of the system of `database`, which has been recorded.
    pub fn get_newest(&self, database: DatabaseId) -> Timeline {
        let newest = self.systems.get(&database.system_identifier);
        Timeline {
            system_identifier: database.system_identifier as u64,
            number: newest.map_or(database.timeline, |newest| newest.timeline),
        }
    }

    pub fn check_database(&self, database: DatabaseId) -> Result<()> {
        let newest = (self.systems.get(&database.system_identifier).cloned()).unwrap_or_default();
        ensure!(
            !newest.is_ambiguous,
            "a standby was promoted while its primary was running, so either can be out of date; make one a standby again, remove it from connection, or stop it and delete {FILE_NAME} in the agent's data directory"
        );
        ensure!(
            !newest.has_unlisted_predecessor,
            "a standby was promoted, and its former primary is not in connection, so it may still book loans; if that one has stopped, delete {FILE_NAME} in the agent's data directory, and otherwise remove the promoted host from connection"
        );
        ensure!(
            database.timeline >= newest.timeline,
            "the server is on timeline {}, but one was promoted to timeline {}; if this one has the current loans, delete {FILE_NAME} in the agent's data directory",
            database.timeline,
            newest.timeline
        );
        Ok(())
    }
}
