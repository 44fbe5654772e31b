//! A disk in memory, with latency, torn writes and a full state.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bulwark_consensus::{Disk, INTACT_MARKER};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{Random, sleep_ms};

/// The contents of each file, by name.
pub type Files = BTreeMap<String, Vec<u8>>;

/// The contents and conditions of a [`SimulatedDisk`].
#[derive(Default)]
pub struct DiskState {
    /// The durable contents.
    pub files: Files,
    /// The offset and data of the write in progress on each file.
    unsynced: BTreeMap<String, (usize, Bytes)>,
    /// Every write to a segment of a log or an input store that became durable, whatever happened to it later.
    segment_writes: Vec<Vec<u8>>,
    /// Each operation takes a random time up to this.
    pub max_latency_ms: u64,
    /// Added to that random latency.
    pub added_latency_ms: u64,
    /// Whether writes fail.
    pub is_full: bool,
}

/// One replica's disk. Clones share the state.
#[derive(Clone)]
pub struct SimulatedDisk {
    /// The contents and conditions.
    pub state: Arc<Mutex<DiskState>>,
    random: Random,
}

impl DiskState {
    fn store_data(&mut self, name: String, offset: usize, data: &[u8]) {
        if name.starts_with("log-") || name.starts_with("inputs-") {
            self.segment_writes.push(data.to_vec());
        }
        let file = self.files.entry(name).or_default();
        file.resize(file.len().max(offset + data.len()), 0);
        file[offset..offset + data.len()].copy_from_slice(data);
    }
}

/// Whether a majority of `disks` has made `needle` durable in a segment, or has it in a restored file. Searches the newest writes first.
pub fn is_on_majority(disks: &[SimulatedDisk], needle: &[u8]) -> bool {
    let states: Vec<_> = disks.iter().map(|disk| disk.state.lock()).collect();
    let mut unsearched: Vec<_> = states
        .iter()
        .map(|state| {
            (state
                .segment_writes
                .iter()
                .rev()
                .chain(state.files.values()))
            .peekable()
        })
        .collect();
    while unsearched.len() > disks.len() / 2
        && unsearched.iter_mut().any(|writes| writes.peek().is_some())
    {
        unsearched.retain_mut(|writes| {
            writes
                .next()
                .is_none_or(|data| memchr::memmem::find(data, needle).is_none())
        });
    }
    unsearched.len() <= disks.len() / 2
}

impl SimulatedDisk {
    /// Creates the disk of a replica of a new shard.
    pub fn new(random: Random) -> Self {
        let state = DiskState {
            files: Files::from([(INTACT_MARKER.into(), Vec::new())]),
            max_latency_ms: 2,
            added_latency_ms: 0,
            ..DiskState::default()
        };
        Self {
            state: Arc::new(state.into()),
            random,
        }
    }

    /// Of each unsynced write, keeps nothing, everything, a prefix or a suffix.
    pub fn cut_power(&self) {
        let mut state = self.state.lock();
        for (name, (offset, data)) in std::mem::take(&mut state.unsynced) {
            let split = self.random.draw_in(0..=data.len() as u64) as usize;
            match self.random.draw_in(0..=3) {
                0 => {}
                1 => state.store_data(name, offset, &data[..split]),
                2 => state.store_data(name, offset + split, &data[split..]),
                _ => state.store_data(name, offset, &data),
            }
        }
    }

    fn run_delayed<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&mut DiskState, String) -> Option<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (state, name) = (self.state.clone(), name.to_owned());
        let latency_ms = self.random.draw_in(0..=state.lock().max_latency_ms);
        let latency_ms = latency_ms + state.lock().added_latency_ms;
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

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_delayed(name, move |state, name| {
            let range = range.start as usize..range.end as usize;
            Some(Bytes::copy_from_slice(state.files.get(&name)?.get(range)?))
        })
    }

    fn write_file(
        &self,
        name: &str,
        offset: u64,
        data: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        let previous = self
            .state
            .lock()
            .unsynced
            .insert(name.to_owned(), (offset as usize, data));
        assert!(
            previous.is_none(),
            "{name} was written after a failed or unfinished write"
        );
        if self.state.lock().is_full {
            return Box::pin(async { Err(io::ErrorKind::StorageFull.into()) });
        }
        self.run_delayed(name, |state, name| {
            let (offset, data) = state.unsynced.remove(&name)?;
            state.store_data(name, offset, &data);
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
