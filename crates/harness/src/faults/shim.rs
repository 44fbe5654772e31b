//! Installs and controls the preloaded library of `shim.c`.

use std::{
    ffi::OsString,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bulwark_types::ids::NodeId;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// The faults that the shim applies to its process.
#[derive(Default)]
#[allow(
    missing_docs,
    reason = "each field is the fault of that name in a schedule"
)]
pub struct ShimState {
    pub is_isolated: bool,
    pub is_disk_full: bool,
    pub is_disk_stalled: bool,
    pub clock_offset_ms: i64,
    pub fsync_delay_ms: i64,
    pub network_delay_ms: i64,
    pub mbit_per_second: Option<f64>,
}

/// The control file of one process.
pub struct ShimControl {
    file: File,
    /// The admin port, which is exempt from all faults, and two ports that isolation leaves open.
    client_ports: [u16; 3],
    /// The environment variables that load the shim.
    pub environment: Vec<(OsString, OsString)>,
}

/// Writes the library into `directory`, and returns its path.
pub fn install_library(directory: &Path) -> io::Result<PathBuf> {
    let path = directory.join("shim.so");
    fs::write(&path, LIBRARY)?;
    Ok(path)
}

impl ShimControl {
    /// Creates the control file of `node` beside `library_path`, with no active fault.
    pub fn create(library_path: &Path, node: NodeId, client_ports: [u16; 3]) -> io::Result<Self> {
        let path = library_path.with_file_name(format!("{node}.control"));
        let control = Self {
            file: File::create(&path)?,
            client_ports,
            environment: vec![
                ("LD_PRELOAD".into(), library_path.into()),
                ("BULWARK_FAULT_CONTROL".into(), path.into()),
            ],
        };
        control.write_state(&ShimState::default())?;
        Ok(control)
    }

    /// Applies `state` at once, in the layout of `struct control`.
    pub fn write_state(&self, state: &ShimState) -> io::Result<()> {
        let flags = [state.is_isolated, state.is_disk_full, state.is_disk_stalled];
        let bytes_per_second = state
            .mbit_per_second
            .map_or(0, |rate| (rate * 1e6 / 8.0) as i64);
        let words = (flags.map(i64::from).into_iter())
            .chain([
                state.clock_offset_ms,
                state.fsync_delay_ms,
                state.network_delay_ms,
                bytes_per_second,
            ])
            .chain(self.client_ports.map(i64::from));
        self.file
            .write_all_at(&Vec::from_iter(words.flat_map(i64::to_ne_bytes)), 0)
    }
}

#[cfg(test)]
mod network_tests;

#[cfg(test)]
mod tests {
    use std::{
        process::{Command, Output},
        time::SystemTime,
    };

    use super::*;

    fn run_with_shim(state: &ShimState, program: &str, arguments: &[&str]) -> Output {
        let directory = tempfile::tempdir().unwrap();
        let library_path = install_library(directory.path()).unwrap();
        let control =
            ShimControl::create(&library_path, "worker:0:0".parse().unwrap(), [0; 3]).unwrap();
        control.write_state(state).unwrap();
        let mut command = Command::new(program);
        command
            .args(arguments)
            .envs(control.environment)
            .current_dir(&directory)
            .output()
            .unwrap()
    }

    #[test]
    fn clock_offset_shifts_the_wall_clock() {
        let state = ShimState {
            clock_offset_ms: -86_400_000,
            ..ShimState::default()
        };
        let output = run_with_shim(&state, "date", &["+%s"]);
        let shifted_seconds: u64 = String::from_utf8(output.stdout)
            .unwrap()
            .trim()
            .parse()
            .unwrap();
        let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        assert!((86_400..87_000).contains(&(seconds - shifted_seconds)));
    }

    #[test]
    fn full_disk_fails_writes_to_files() {
        let arguments = ["--reflink=never", "/proc/version", "copy"];
        assert!(
            run_with_shim(&ShimState::default(), "cp", &arguments)
                .status
                .success()
        );
        let state = ShimState {
            is_disk_full: true,
            ..ShimState::default()
        };
        assert!(!run_with_shim(&state, "cp", &arguments).status.success());
    }
}
