//! Tells the bank's other agents about its newest CSV book, so that none answers from an older one.
//! The ledger keeps the stamp for an agent that reaches no other.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bulwark_messages::agent_api::AgentRequest;
use bulwark_transport::Channel;
use bulwark_types::{book_stamp::BookStamp, ids::NodeId, wire};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout},
};

use crate::{
    agent::Agent,
    positions::{Announcement, CsvError, CsvFile},
    shard::Shard,
};

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(250);
const LEDGER_EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);

async fn save_file(write: impl FnOnce() -> Result<(), CsvError> + Send + 'static) {
    if let Ok(Err(error)) = spawn_blocking(write).await {
        tracing::warn!(%error, "cannot record the bank's newest book");
    }
}

async fn store_stamp(file: &Arc<CsvFile>, stamp: Option<BookStamp>) {
    if stamp.is_some_and(|stamp| file.get_newest_book().merge_stamp(stamp)) {
        let file = file.clone();
        save_file(move || file.get_newest_book().save_stamp()).await;
    }
}

/// Adds or removes the mask that keeps the ledger from testing guesses of a book.
fn toggle_mask(agent: &Agent, stamp: BookStamp) -> BookStamp {
    let mask =
        (agent.get_secret()).derive_bytes("bulwark v1 book stamp", &wire::encode(&stamp.times));
    BookStamp {
        digest: std::array::from_fn(|index| stamp.digest[index] ^ mask[index]),
        ..stamp
    }
}

/// Records the newest book that a sibling knows of, and returns the newest that this agent knows of.
pub async fn merge_book_stamp(agent: &Agent, stamp: Option<BookStamp>) -> Option<BookStamp> {
    let file = agent.contributor.positions.get_csv_file()?;
    store_stamp(
        file,
        stamp.filter(|stamp| !stamp.is_in_future(SystemTime::now())),
    )
    .await;
    file.get_newest_book().get_stamps().latest
}

/// Returns whether `sibling` has answered.
async fn exchange_stamps(agent: &Agent, sibling: NodeId, stamp: Option<BookStamp>) -> bool {
    let request = wire::encode(&AgentRequest::ExchangeBookStamps(stamp));
    let call = (agent.network).call(sibling, Channel::Agent, request, EXCHANGE_TIMEOUT);
    let Ok(Ok(sibling_stamp)) = call.await.map(|response| wire::decode(&response)) else {
        return false;
    };
    merge_book_stamp(agent, sibling_stamp).await;
    true
}

/// Exchanges stamps at the start, after each new book, and periodically.
pub async fn exchange_book_stamps_forever(agent: Arc<Agent>) {
    let Some(file) = agent.contributor.positions.get_csv_file() else {
        return;
    };
    if !agent.has_sibling() {
        file.get_newest_book().disable_lease();
        agent.wait_for_agent_count_above(1).await;
    }
    let ledger_stamp = &Mutex::new(None);
    let ledger_tasks = (agent.shards.list_used())
        .map(|shard| exchange_with_ledger_forever(&agent, file, shard, ledger_stamp));
    tokio::join!(
        join_all(ledger_tasks),
        exchange_with_siblings_forever(&agent, file, ledger_stamp)
    );
}

/// Raises `ledger_stamp` to each stamp that `shard` has.
async fn exchange_with_ledger_forever(
    agent: &Agent,
    file: &Arc<CsvFile>,
    shard: &Shard,
    ledger_stamp: &Mutex<Option<BookStamp>>,
) {
    let mut stamps = file.get_newest_book().subscribe();
    loop {
        let (stamp, asked_at) = (stamps.borrow_and_update().latest, Instant::now());
        let request =
            (shard.ledger).exchange_book_stamps(stamp.map(|stamp| toggle_mask(agent, stamp)));
        let mut interval = EXCHANGE_INTERVAL;
        if let Ok(stamp) = request.await {
            let stamp = stamp.map(|stamp| toggle_mask(agent, stamp));
            store_stamp(file, stamp).await;
            file.get_newest_book().renew_lease(asked_at);
            let mut ledger_stamp = ledger_stamp.lock();
            (*ledger_stamp, interval) = (stamp.max(*ledger_stamp), LEDGER_EXCHANGE_INTERVAL);
        }
        drop(timeout(interval, stamps.changed()).await);
    }
}

async fn exchange_with_siblings_forever(
    agent: &Agent,
    file: &Arc<CsvFile>,
    ledger_stamp: &Mutex<Option<BookStamp>>,
) {
    let (mut stamps, mut last_announcement) = (file.get_newest_book().subscribe(), None);
    loop {
        let (stamp, asked_at) = (stamps.borrow_and_update().latest, Instant::now());
        let find_unreached = async |sibling| {
            (!exchange_stamps(agent, sibling, stamp).await).then(|| sibling.to_string())
        };
        let topology = agent.get_topology();
        let siblings = (topology.list_bank_agents(agent.bank)).filter(|&id| id != agent.id);
        let results = join_all(siblings.map(NodeId::Agent).map(find_unreached)).await;
        let get_times = |stamp: Option<BookStamp>| stamp.map(|stamp| stamp.times);
        let announcement = Announcement {
            stamp,
            unreached_agents: results.into_iter().flatten().collect(),
            is_in_ledger: get_times(*ledger_stamp.lock()) >= get_times(stamp),
        };
        if announcement.unreached_agents.is_empty() {
            file.get_newest_book().renew_lease(asked_at);
        }
        if last_announcement.replace(announcement.clone()) != last_announcement {
            let file = file.clone();
            save_file(move || file.get_newest_book().save_announcement(&announcement)).await;
        }
        drop(timeout(EXCHANGE_INTERVAL, stamps.changed()).await);
    }
}
