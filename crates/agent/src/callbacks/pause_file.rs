//! Keeps the endpoint's pause across a restart of the agent.

use std::{
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use bulwark_messages::agent_api::CallbackHold;
use bulwark_storage::replace_file;
use bulwark_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::{task::spawn_blocking, time::Instant};
use xxhash_rust::xxh3::xxh3_64;

use super::webhook::MAX_PAUSE;
use crate::callback_holds::CallbackHolds;

#[derive(Serialize, Deserialize)]
struct SavedPause {
    /// A pause does not apply to another `callback_url`.
    url_hash: u64,
    end: Timestamp,
}

/// Returns the rest of the saved pause. A longer one than [`MAX_PAUSE`] is from a step of the clock.
fn read_pause(path: &Path, url_hash: u64) -> Option<Duration> {
    let pause: SavedPause = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    let duration = Duration::from_millis(pause.end.get_ms_since(SystemTime::now().into()));
    (pause.url_hash == url_hash && duration <= MAX_PAUSE).then_some(duration)
}

/// Adds the saved pause of `url` to `holds` at once. Returns a task that saves each later one.
pub fn restore_pause(
    holds: &CallbackHolds,
    data_directory: &Path,
    url: &str,
) -> impl Future<Output = ()> + use<> {
    let path = data_directory.join("callback-pause.json");
    let url_hash = *holds.url_hash.get_or_init(|| xxh3_64(url.as_bytes()));
    if let Some(duration) = read_pause(&path, url_hash) {
        holds.record_hold(&CallbackHold::new(duration, None));
    }
    let mut pause_end = holds.watch_pause_end();
    async move {
        while pause_end.changed().await.is_ok() {
            let now = Instant::now();
            let duration = pause_end.borrow_and_update().unwrap_or(now) - now;
            // A `Timestamp` is rounded down.
            let end = Timestamp::from(SystemTime::now() + duration).add_ms(1);
            let bytes = serde_json::to_vec(&SavedPause { url_hash, end });
            let path = path.clone();
            if let Ok(Err(error)) = spawn_blocking(move || replace_file(&path, &bytes?)).await {
                tracing::warn!(%error, "cannot save the pause of callbacks, so a restart ends it");
            }
        }
    }
}
