//! The database's background threads.

use std::{
    sync::{
        RwLock,
        atomic::{AtomicBool, Ordering},
    },
    thread::sleep,
};

use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};

use super::{super::chain::open_database, *};

/// Holds each compaction while `lock` is taken.
#[derive(Clone, Default)]
struct BlockingFilter {
    has_started: Arc<AtomicBool>,
    lock: Arc<RwLock<()>>,
}

impl Factory for BlockingFilter {
    fn name(&self) -> &str {
        "blocking"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for BlockingFilter {
    fn filter_item(&mut self, _: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        self.has_started.store(true, Ordering::SeqCst);
        drop(self.lock.read());
        Ok(Verdict::Keep)
    }
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out until {description}");
        sleep(Duration::from_millis(10));
    }
}

/// Otherwise the writes during a compaction fill the workers' queue, and the next flush deadlocks.
#[test]
fn memtable_is_flushed_during_a_compaction() {
    let (directory, filter) = (tempdir().unwrap(), BlockingFilter::default());
    let database = open_database(directory.path(), filter.clone()).unwrap();
    let keyspace = database.keyspace("buckets-v2", Default::default).unwrap();
    let _guard = filter.lock.write().unwrap();
    let rotate_memtable = || {
        keyspace.insert(build_key(1), []).unwrap();
        assert!(keyspace.rotate_memtable().unwrap());
    };
    let is_compacting = || filter.has_started.load(Ordering::SeqCst);
    let is_flushed = || keyspace.sealed_memtable_count() == 0;
    wait_until("a compaction starts", || {
        // The library stalls writes at 20 tables.
        if is_flushed() && keyspace.l0_table_count() < 10 {
            rotate_memtable();
        }
        is_compacting()
    });
    rotate_memtable();
    wait_until("the memtable is flushed", is_flushed);
}
