//! A running `bulwark up`.

use std::{path::Path, process::Stdio};

use bulwark_deploy::{ClusterManifest, Signal};
use rustix::process::{Pid, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use super::{TIMEOUT, build_command, desk::Desk, wait_until};

pub struct Up {
    pub child: Child,
    pub manifest: ClusterManifest,
    pub desk: Desk,
    /// The lines before the `ready` line.
    pub output: Vec<String>,
}

impl Up {
    /// Runs `bulwark up` on `directory/cluster` until it prints its `ready` line.
    pub async fn start(directory: &Path, arguments: &str) -> Self {
        let command = build_command(directory, &format!("up --directory cluster {arguments}"));
        Self::spawn(directory, command).await
    }

    /// Like [`Self::start`], with a `command` of any release.
    pub async fn spawn(directory: &Path, mut command: Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        let read_until_ready = async {
            let mut output = Vec::new();
            loop {
                match lines.next_line().await.unwrap().expect("up has ended") {
                    line if line.starts_with("ready") => return output,
                    line => output.push(line),
                }
            }
        };
        let output = tokio::time::timeout(TIMEOUT, read_until_ready)
            .await
            .unwrap();
        let manifest = ClusterManifest::load(&directory.join("cluster/cluster.json")).unwrap();
        Self {
            child,
            desk: Desk::new(&manifest.banks[0]),
            manifest,
            output,
        }
    }

    /// Sends `signal` to `up` only, and waits until it and all of its processes have ended.
    pub async fn end_with(mut self, signal: Signal) -> std::process::ExitStatus {
        send_signal(self.child.id().unwrap(), signal);
        let status = tokio::time::timeout(TIMEOUT, self.child.wait())
            .await
            .unwrap()
            .unwrap();
        let has_ended = async || {
            self.manifest
                .processes
                .iter()
                .all(|process| !is_running(process.pid.unwrap()))
        };
        wait_until("every process has ended", has_ended).await;
        status
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Returns whether a thread of `pid` is left, other than the main thread as a zombie.
pub fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}
