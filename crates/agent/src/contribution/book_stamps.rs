//! Tells the bank's other agents about its newest CSV book, so that none answers from an older one.

use std::{sync::Arc, time::Duration};

use bulwark_protocol::{
    agent_api::{AgentRequest, BookStamp},
    ids::NodeId,
    wire,
};
use bulwark_transport::Channel;
use futures::future::join_all;
use tokio::{task::spawn_blocking, time::timeout};

use crate::{
    agent::Agent,
    positions::{Announcement, CsvError},
};

/// The first wire version that has [`AgentRequest::ExchangeBookStamps`].
const BOOK_STAMP_WIRE_VERSION: u8 = 5;
/// Bounds how long an agent that was unreachable goes on with an older book.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(250);
/// For a sibling's connection and for its answer. The first contribution after a start waits for both.
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);

async fn save_file(write: impl FnOnce() -> Result<(), CsvError> + Send + 'static) {
    if let Ok(Err(error)) = spawn_blocking(write).await {
        tracing::warn!(%error, "cannot record the bank's newest book");
    }
}

/// Records the newest book that a sibling knows of, and returns the newest that this agent knows of.
pub async fn merge_book_stamp(agent: &Agent, stamp: Option<BookStamp>) -> Option<BookStamp> {
    let file = agent.contributor.positions.get_csv_file()?;
    if stamp.is_some_and(|stamp| file.get_newest_book().merge_stamp(stamp)) {
        let file = file.clone();
        save_file(move || file.get_newest_book().save_stamp()).await;
    }
    file.get_newest_book().get_stamp()
}

/// Returns whether `sibling` has answered.
async fn exchange_stamps(agent: &Agent, sibling: NodeId, stamp: Option<BookStamp>) -> bool {
    if agent.network.get_wire_version(sibling, Channel::Agent) < BOOK_STAMP_WIRE_VERSION {
        return false;
    }
    let request = wire::encode(&AgentRequest::ExchangeBookStamps(stamp));
    let call = (agent.network).call(sibling, Channel::Agent, request, EXCHANGE_TIMEOUT);
    let Ok(Ok(sibling_stamp)) = call.await.map(|response| wire::decode(&response)) else {
        return false;
    };
    merge_book_stamp(agent, sibling_stamp).await;
    true
}

/// Exchanges stamps with every sibling at the start, after each new book, and periodically.
pub async fn exchange_book_stamps_forever(agent: Arc<Agent>) {
    let Some(file) = agent.contributor.positions.get_csv_file() else {
        return;
    };
    if !agent.has_sibling() {
        file.has_asked_siblings.set(()).ok();
        agent.wait_for_agent_count_above(1).await;
    }
    drop(timeout(EXCHANGE_TIMEOUT, agent.network.open_channel(Channel::Agent)).await);
    let (mut stamps, mut last_announcement) = (file.get_newest_book().subscribe(), None);
    loop {
        let (stamp, topology) = (*stamps.borrow_and_update(), agent.get_topology());
        let find_unreached = async |sibling| {
            (!exchange_stamps(&agent, sibling, stamp).await).then(|| sibling.to_string())
        };
        let siblings = (topology.list_bank_agents(agent.bank)).filter(|&id| id != agent.id);
        let results = join_all(siblings.map(NodeId::Agent).map(find_unreached)).await;
        file.has_asked_siblings.set(()).ok();
        let announcement = Announcement {
            stamp,
            unreached_agents: results.into_iter().flatten().collect(),
        };
        if last_announcement.replace(announcement.clone()) != last_announcement {
            let file = file.clone();
            save_file(move || file.get_newest_book().save_announcement(&announcement)).await;
        }
        drop(timeout(EXCHANGE_INTERVAL, stamps.changed()).await);
    }
}
