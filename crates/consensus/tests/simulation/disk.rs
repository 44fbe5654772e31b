//! A disk in memory, with latency, torn writes and a full state.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bulwark_consensus::Disk;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::world::{Random, sleep_ms};

pub type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub struct DiskState {
    /// The durable contents.
    pub files: Files,
    /// The append in progress on each file.
    unsynced: BTreeMap<String, Bytes>,
    pub max_latency_ms: u64,
    pub is_full: bool,
}

#[derive(Clone)]
pub struct SimulatedDisk {
    pub state: Arc<Mutex<DiskState>>,
    pub random: Random,
}

impl SimulatedDisk {
    /// Of each unsynced append, keeps nothing, everything, a prefix, or all but a zeroed prefix.
    pub fn cut_power(&self) {
        let mut state = self.state.lock();
        for (name, data) in std::mem::take(&mut state.unsynced) {
            let mut data = data.to_vec();
            let split = self.random.draw_in(0..=data.len() as u64) as usize;
            match self.random.draw_in(0..=3) {
                0 => continue,
                1 => data.truncate(split),
                2 => data[..split].fill(0),
                _ => {}
            }
            state.files.entry(name).or_default().extend(data);
        }
    }

    fn run_delayed<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&mut DiskState, String) -> Option<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (state, name) = (self.state.clone(), name.to_owned());
        let latency_ms = self.random.draw_in(0..=state.lock().max_latency_ms);
        Box::pin(async move {
            sleep_ms(latency_ms).await;
            operation(&mut state.lock(), name).ok_or(io::ErrorKind::NotFound.into())
        })
    }
}

impl Disk for SimulatedDisk {
    fn list_files(&self) -> BoxFuture<'static, io::Result<Vec<String>>> {
        self.run_delayed("", |state, _| Some(state.files.keys().cloned().collect()))
    }

    fn read_file(&self, name: &str) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_delayed(name, |state, name| {
            Some(state.files.get(&name)?.clone().into())
        })
    }

    fn append_file(&self, name: &str, data: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let previous = self.state.lock().unsynced.insert(name.to_owned(), data);
        assert!(
            previous.is_none(),
            "{name} was appended to after a failed or unfinished append"
        );
        if self.state.lock().is_full {
            return Box::pin(async { Err(io::ErrorKind::StorageFull.into()) });
        }
        self.run_delayed(name, |state, name| {
            let data = state.unsynced.remove(&name)?;
            state
                .files
                .entry(name)
                .or_default()
                .extend_from_slice(&data);
            Some(())
        })
    }

    fn truncate_file(&self, name: &str, length: u64) -> BoxFuture<'static, io::Result<()>> {
        self.run_delayed(name, move |state, name| {
            state
                .files
                .get_mut(&name)
                .map(|file| file.truncate(length as usize))
        })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> BoxFuture<'static, io::Result<()>> {
        let new_name = new_name.to_owned();
        self.run_delayed(name, |state, name| {
            let data = state.files.remove(&name)?;
            state.files.insert(new_name, data);
            Some(())
        })
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.run_delayed(name, |state, name| {
            state.files.remove(&name);
            Some(())
        })
    }
}
