//! Which replicas have told the leader that they hold a job's inputs.

use std::collections::{HashMap, VecDeque};

use bulwark_types::ids::Digest;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The leader asks the holders about a job that it has forgotten.
const MAX_DIGEST_COUNT: usize = 16_384;

#[derive(Default)]
struct Entries {
    holder_masks: HashMap<Digest, watch::Sender<u8>>,
    /// The oldest first.
    digests: VecDeque<Digest>,
}

#[derive(Default)]
pub(crate) struct Announcements(Mutex<Entries>);

impl Announcements {
    pub fn record_holder(&self, digest: Digest, replica: u8) {
        (self.get_sender(digest)).send_modify(|mask| *mask |= 1 << replica);
    }

    /// Returns a receiver of the mask of the replicas that hold the inputs with `digest`.
    pub fn watch_holders(&self, digest: Digest) -> watch::Receiver<u8> {
        self.get_sender(digest).subscribe()
    }

    fn get_sender(&self, digest: Digest) -> watch::Sender<u8> {
        let entries = &mut *self.0.lock();
        if entries.digests.len() > MAX_DIGEST_COUNT
            && let Some(oldest) = entries.digests.pop_front()
        {
            entries.holder_masks.remove(&oldest);
        }
        let sender = entries.holder_masks.entry(digest).or_insert_with(|| {
            entries.digests.push_back(digest);
            watch::Sender::new(0)
        });
        sender.clone()
    }
}
