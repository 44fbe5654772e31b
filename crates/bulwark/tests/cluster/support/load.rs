//! Continuous checks in the background, all of which must be approved.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bulwark_messages::document::JobDocument;
use bulwark_types::ids::GroupId;
use futures::future::join_all;
use tokio::task::JoinSet;

use super::{
    desk::{Desk, assert_approved, build_request},
    wait_until,
};

const CLIENT_COUNT: usize = 4;
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);

pub struct Load {
    desk: Desk,
    documents: Arc<Mutex<Vec<JobDocument>>>,
    /// The checks that each client has finished.
    check_counts: Arc<[AtomicUsize; CLIENT_COUNT]>,
    is_stopping: Arc<AtomicBool>,
    clients: JoinSet<()>,
}

impl Load {
    pub fn start(desk: Desk) -> Self {
        Self::start_racing(vec![desk], Vec::new())
    }

    /// Sends every key to all `desks` of one bank at once. `earlier_documents` are the bank's jobs so far.
    pub fn start_racing(desks: Vec<Desk>, earlier_documents: Vec<JobDocument>) -> Self {
        let mut load = Self {
            desk: desks[0].clone(),
            documents: Arc::new(earlier_documents.into()),
            check_counts: Arc::default(),
            is_stopping: Arc::default(),
            clients: JoinSet::new(),
        };
        for client_index in 0..CLIENT_COUNT {
            let (desks, documents) = (desks.clone(), load.documents.clone());
            let (is_stopping, check_counts) = (load.is_stopping.clone(), load.check_counts.clone());
            load.clients.spawn(async move {
                for index in (0..).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                    let key = format!("load-{client_index}-{index}");
                    let request = build_request(&key);
                    let mut results =
                        join_all(desks.iter().map(|desk| desk.run_check(&key, &request))).await;
                    results.dedup();
                    assert_eq!(results.len(), 1, "{results:?}");
                    documents.lock().unwrap().extend(results);
                    check_counts[client_index].fetch_add(1, Ordering::Relaxed);
                    tokio::time::sleep(REQUEST_INTERVAL).await;
                }
            });
        }
        load
    }

    /// Waits for the next `count` results, and returns the groups that signed them.
    pub async fn collect_groups(&self, count: usize) -> Vec<GroupId> {
        let get_count = || self.documents.lock().unwrap().len();
        let start = get_count();
        wait_until("the load has more results", async || {
            get_count() >= start + count
        })
        .await;
        let jwks = self.desk.fetch_jwks().await;
        let documents = self.documents.lock().unwrap();
        documents[start..]
            .iter()
            .map(|document| assert_approved(document, &jwks))
            .collect()
    }

    /// Waits until each client has finished a check that it submitted after this call.
    pub async fn wait_for_new_checks(&self) {
        let get_counts =
            || (self.check_counts.each_ref()).map(|count| count.load(Ordering::Relaxed));
        let start_counts = get_counts();
        wait_until("each client has a new result", async || {
            (get_counts().iter().zip(start_counts)).all(|(&count, start)| count >= start + 2)
        })
        .await;
    }

    pub async fn wait_for_group(&self, group: GroupId) {
        wait_until("the group signs a result", async || {
            self.collect_groups(10).await.contains(&group)
        })
        .await;
    }

    /// Stops, and checks that every job is unchanged, charged once and verifies under today's keys.
    /// Returns the number of jobs.
    pub async fn finish(self) -> usize {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.clients.join_all().await;
        let jwks = self.desk.fetch_jwks().await;
        let documents = self.documents.lock().unwrap().clone();
        for document in &documents {
            assert_approved(document, &jwks);
            assert_eq!(
                self.desk.wait_until_terminal(document.job_id).await,
                *document
            );
        }
        let account: serde_json::Value = self.desk.fetch_json("/v1/account").await;
        assert_eq!(account["charged_count"], documents.len());
        assert_eq!(account["held_count"], 0);
        assert_eq!(account["refunded_count"], 0);
        documents.len()
    }
}
