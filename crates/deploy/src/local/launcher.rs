//! Starts child processes that end with their parent.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{LazyLock, mpsc},
    thread,
};

use bulwark_types::ids::NodeId;

use super::scheduling::Scheduling;
use crate::{DeployError, ProcessManifest, error::WithPath};

/// Tells `bulwark node` to have the kernel kill it when the process with this ID ends.
pub const PARENT_PID_VARIABLE: &str = "BULWARK_PARENT_PID";

/// How a [`LocalCluster`](super::LocalCluster) starts its processes.
#[derive(Debug, Clone)]
pub struct Launcher {
    /// The `bulwark` binary.
    pub binary: PathBuf,
    /// Extra environment variables of individual processes, at every start.
    pub environments: BTreeMap<NodeId, Vec<(OsString, OsString)>>,
}

type SpawnRequest = (Command, mpsc::SyncSender<io::Result<Child>>);

/// The parent death signal fires when the spawning *thread* ends, so one thread that never ends
/// spawns every child.
static SPAWN_QUEUE: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel::<SpawnRequest>(0);
    thread::spawn(move || {
        for (mut command, reply) in receiver {
            reply
                .send(command.spawn())
                .expect("the requester waits for the reply");
        }
    });
    sender
});

impl Launcher {
    /// Returns a launcher of `binary` with no extra environment.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            environments: BTreeMap::new(),
        }
    }

    pub(super) fn spawn(
        &self,
        process: &ProcessManifest,
        scheduling: &Scheduling,
    ) -> Result<Child, DeployError> {
        let log_path = &process.log_file;
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .with_path(log_path)?;
        let mut command = Command::new(&self.binary);
        scheduling.configure_command(&mut command);
        command
            .args(&process.command[1..])
            .env(PARENT_PID_VARIABLE, std::process::id().to_string())
            .envs(
                self.environments
                    .get(&process.name)
                    .cloned()
                    .unwrap_or_default(),
            )
            .stdin(Stdio::null())
            .stdout(log.try_clone().with_path(log_path)?)
            .stderr(log)
            // A terminal's Ctrl-C then reaches the parent only, which stops the children in order.
            .process_group(0);
        let (sender, receiver) = mpsc::sync_channel(1);
        SPAWN_QUEUE
            .send((command, sender))
            .expect("the spawning thread never ends");
        receiver
            .recv()
            .expect("the spawning thread replies")
            .with_path(&self.binary)
    }
}
