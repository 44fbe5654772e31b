//! Clients of every bank that keep submitting consortium-wide checks, also through the stop.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bulwark_deploy::{BankManifest, ClusterManifest};
use bulwark_messages::document::JobDocument;
use bulwark_types::ids::BankId;
use serde_json::{Value, json};
use tokio::{sync::watch, task::JoinSet, time::sleep};

use crate::support::{build_client, desk::build_request, wait_until};

const CLIENTS_PER_BANK: usize = 2;
const REQUEST_INTERVAL: Duration = Duration::from_millis(40);
/// How many checks [`Load::wait_for_checks`] waits for.
const STEP_CHECK_COUNT: usize = 60;

/// A check that has ended.
pub struct Check {
    pub bank: BankId,
    pub key: String,
    pub request: Value,
    pub document: JobDocument,
}

struct Target {
    banks: Vec<BankManifest>,
    /// Whether a request may fail, and a check may be incomplete.
    is_stopped: bool,
}

pub struct Load {
    target: watch::Sender<Target>,
    checks: Arc<Mutex<Vec<Check>>>,
    clients: JoinSet<()>,
}

/// Repeats one submission until its job has ended. Outside the stop, it must be accepted and approved.
async fn run_check(
    client: &reqwest::Client,
    target: &watch::Receiver<Target>,
    client_index: usize,
    key: String,
    has_hold: bool,
) -> Check {
    let mut request = build_request(&key);
    request
        .as_object_mut()
        .unwrap()
        .retain(|name, _| name != "contributors" && name != "timeout_ms");
    if has_hold {
        request["hold"] = json!({"id": key, "ttl_seconds": 3600});
    }
    let mut overlaps_stop = false;
    loop {
        overlaps_stop |= target.borrow().is_stopped;
        let bank = target.borrow().banks[client_index / CLIENTS_PER_BANK].clone();
        let submit = async {
            let url = format!("{}/v1/checks", bank.urls[client_index % CLIENTS_PER_BANK]);
            let submission = client.post(url).bearer_auth(bank.api_token.expose());
            let response = submission
                .header("Idempotency-Key", &key)
                .json(&request)
                .send()
                .await?;
            response.error_for_status()?.json::<JobDocument>().await
        };
        let result = submit.await;
        overlaps_stop |= target.borrow().is_stopped;
        match result {
            Ok(document) if document.state.is_terminal() => {
                let verdict = document.verdict.unwrap_or_else(|| panic!("{document:?}"));
                assert!(verdict.approved || overlaps_stop, "{document:?}");
                return Check {
                    bank: bank.id,
                    key,
                    request,
                    document,
                };
            }
            Ok(_) => {}
            Err(error) => assert!(overlaps_stop, "{key}: {error}"),
        }
        sleep(REQUEST_INTERVAL).await;
    }
}

impl Load {
    /// With `has_holds`, each check places a hold whose ID is its key.
    pub fn start(manifest: &ClusterManifest, has_holds: bool) -> Self {
        let mut load = Self {
            target: watch::Sender::new(Target {
                banks: manifest.banks.clone(),
                is_stopped: false,
            }),
            checks: Arc::default(),
            clients: JoinSet::new(),
        };
        for client_index in 0..manifest.banks.len() * CLIENTS_PER_BANK {
            let (target, checks) = (load.target.subscribe(), load.checks.clone());
            load.clients.spawn(async move {
                let client = build_client();
                for index in (0..).take_while(|_| target.has_changed().is_ok()) {
                    let key = format!("b-9{client_index}{index:06}");
                    let check = run_check(&client, &target, client_index, key, has_holds).await;
                    checks.lock().unwrap().push(check);
                }
            });
        }
        load
    }

    pub fn announce_stop(&self) {
        self.target.send_modify(|target| target.is_stopped = true);
    }

    pub fn announce_start(&self, manifest: &ClusterManifest) {
        self.target.send_replace(Target {
            banks: manifest.banks.clone(),
            is_stopped: false,
        });
    }

    pub async fn wait_for_checks(&mut self) {
        let end = self.checks.lock().unwrap().len() + STEP_CHECK_COUNT;
        wait_until("further checks have ended", async || {
            assert!(self.clients.try_join_next().is_none(), "a check has failed");
            self.checks.lock().unwrap().len() >= end
        })
        .await;
    }

    /// Lets each client finish its check, and returns all checks.
    pub async fn finish(self) -> Vec<Check> {
        drop(self.target);
        self.clients.join_all().await;
        std::mem::take(&mut self.checks.lock().unwrap())
    }
}
