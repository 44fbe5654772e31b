//! The reads of the trees that are in progress, whose age reveals a disk that does not answer.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Holds one start time for each reading thread.
#[derive(Default)]
pub(super) struct ReadTracker(Mutex<Vec<Instant>>);

impl ReadTracker {
    pub fn track_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        self.0.lock().push(started_at);
        scopeguard::defer! {
            let mut start_times = self.0.lock();
            if let Some(index) = start_times.iter().position(|time| *time == started_at) {
                start_times.swap_remove(index);
            }
        }
        read()
    }

    pub fn measure_oldest_read(&self) -> Duration {
        (self.0.lock().iter().min()).map_or(Duration::ZERO, Instant::elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_counts_until_it_ends() {
        let (tracker, delay) = (ReadTracker::default(), Duration::from_millis(5));
        tracker.track_read(|| {
            std::thread::sleep(delay);
            tracker.track_read(|| ());
            assert!(tracker.measure_oldest_read() >= delay);
        });
        assert_eq!(tracker.measure_oldest_read(), Duration::ZERO);
    }
}
