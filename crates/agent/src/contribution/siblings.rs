//! The requests by which a bank's agents share one query budget. The journal makes every decision, and no
//! timeout here affects more than how long a contribution waits.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use bulwark_journal::{
    Journal, JournalError,
    timing::{
        DETACHMENT_TIMEOUT, EXCHANGE_INTERVAL, EXCHANGE_TIMEOUT, HANDOVER_TIMEOUT,
        REGISTER_INTERVAL, RETRY_DELAY,
    },
};
use bulwark_messages::agent_api::AgentRequest;
use bulwark_transport::Channel;
use bulwark_types::{
    ids::{AgentId, NodeId, ShardId},
    topology::Topology,
    wire,
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    agent::Agent,
    contributor::{JournalUnavailable, list_arbitrating_shards},
};

/// How many exchanges with a responsive sibling can be in progress. Each repeats the records of the earlier ones.
const MAX_EXCHANGE_COUNT: usize = 4;

/// Answers the `request` of the authenticated `sibling`.
pub async fn answer_exchange(agent: &Agent, sibling: AgentId, request: &[u8]) -> Option<Bytes> {
    let (request, journal) = (wire::decode(request).ok()?, &agent.contributor.journal);
    let answer =
        journal.run_until_synced(move |journal| journal.answer_exchange(sibling.index, request));
    Some(wire::encode(&answer.await.ok()?))
}

/// Returns whether a register may need a write.
fn set_responsive(journal: &mut Journal, sibling: AgentId, is_responsive: bool) -> bool {
    journal.set_responsive(sibling.index, is_responsive)
        || (is_responsive && !journal.is_attached())
}

/// Queues `update`, which returns whether a register may need a write. The waiting requests then queue their
/// decisions right behind it, so one wake-up of the journal serves both.
async fn update_link<T: Send + 'static>(
    agent: &Agent,
    update: impl FnOnce(&mut Journal) -> Result<(T, bool), JournalError> + Send + 'static,
) -> Option<T> {
    let signals = &agent.contributor.core.signals;
    let update = agent.contributor.journal.run_without_sync(update);
    signals.state_changed.send_replace(());
    let (output, needs_register) = update.await.ok()?;
    if needs_register {
        signals.register_needed.send_replace(());
    }
    Some(output)
}

/// The sibling is responsive if this ends before `deadline`. Returns `None` if the sibling or the journal fails.
async fn exchange_until_complete(agent: &Agent, sibling: AgentId, deadline: Instant) -> Option<()> {
    let journal = &agent.contributor.journal;
    loop {
        let start = journal.run_operation(move |journal| journal.start_exchange(sibling.index));
        let ((request, pending), sync) = start.await.ok()?;
        if pending.must_await_sync {
            sync.await.ok()?;
        }
        let request = wire::encode(&AgentRequest::ExchangeJournals(wire::encode(&request)));
        let call = (agent.network).call(
            NodeId::Agent(sibling),
            Channel::Agent,
            request,
            EXCHANGE_TIMEOUT,
        );
        let response = wire::decode(&call.await.ok()?).ok()?;
        let is_prompt = Instant::now() < deadline;
        let finish = update_link(agent, move |journal| {
            let is_complete = journal.finish_exchange(pending, response)?;
            let needs_register = is_complete && is_prompt && set_responsive(journal, sibling, true);
            Ok((is_complete, needs_register))
        });
        if finish.await? {
            return Some(());
        }
    }
}

/// Returns whether `sibling` is responsive.
async fn exchange_journals(agent: &Agent, sibling: AgentId) -> bool {
    let deadline = Instant::now() + DETACHMENT_TIMEOUT;
    let mut exchange = pin!(exchange_until_complete(agent, sibling, deadline));
    let result = timeout_at(deadline, &mut exchange).await;
    if result == Ok(Some(())) {
        return true;
    }
    update_link(agent, move |journal| {
        Ok(((), set_responsive(journal, sibling, false)))
    })
    .await;
    match result {
        Ok(_) => sleep(RETRY_DELAY).await,
        Err(_) => _ = exchange.await,
    }
    false
}

async fn exchange_journals_forever(agent: Arc<Agent>, sibling: AgentId) {
    let mut requests = agent.contributor.core.signals.exchange_needed.subscribe();
    let (mut exchanges, mut is_responsive) = (FuturesUnordered::new(), false);
    loop {
        let max_count = if is_responsive { MAX_EXCHANGE_COUNT } else { 1 };
        let request = async {
            if is_responsive {
                drop(timeout(EXCHANGE_INTERVAL, requests.changed()).await);
            }
            requests.mark_unchanged();
        };
        tokio::select! {
            Some(result) = exchanges.next() => is_responsive = result,
            () = request, if exchanges.len() < max_count => {
                exchanges.push(exchange_journals(&agent, sibling));
            }
        }
    }
}

/// Reads the bank's register in `shard`, and writes it until it needs no change. Returns whether it wrote.
async fn update_register(
    agent: &Agent,
    shard: ShardId,
    mut records_sequence: bool,
) -> Result<bool, JournalUnavailable> {
    let (journal, mut has_read, mut has_written) = (&agent.contributor.journal, false, false);
    loop {
        let plan = journal.run_operation(move |journal| {
            let write = journal.plan_register_write(shard, records_sequence);
            Ok((write, journal.has_unsynced_state()))
        });
        let ((write, has_unsynced_state), sync) = plan.await?;
        let has_write = write.is_some();
        // The write can rely on the end of a catch-up, which a crash must not undo.
        if has_write && has_unsynced_state {
            sync.await?;
        }
        if !has_write && has_read {
            return Ok(has_written);
        }
        let request = async {
            agent
                .shards
                .get(shard)?
                .ledger
                .swap_sibling_register(write)
                .await
        };
        let response = request.await;
        let has_failed = response.is_err();
        let update = journal.run_without_sync(move |journal| {
            match response {
                Ok(register) => journal.record_register(shard, register),
                Err(_) => journal.record_shard_failure(shard),
            }
            Ok(())
        });
        update.await?;
        if has_failed {
            return Ok(false);
        }
        agent
            .contributor
            .core
            .signals
            .state_changed
            .send_replace(());
        (has_read, has_written, records_sequence) = (true, has_write, false);
    }
}

async fn update_register_forever(agent: Arc<Agent>, shard: ShardId) {
    let (mut requests, mut due_at) = (
        agent.contributor.core.signals.register_needed.subscribe(),
        Instant::now(),
    );
    loop {
        requests.mark_unchanged();
        let is_due = Instant::now() >= due_at;
        if is_due {
            due_at = Instant::now() + REGISTER_INTERVAL;
        }
        if !matches!(update_register(&agent, shard, is_due).await, Ok(true)) {
            sleep(RETRY_DELAY).await;
        }
        let is_retired = (agent.contributor.journal)
            .run_without_sync(move |journal| Ok(journal.is_shard_retired(shard)));
        if matches!(is_retired.await, Ok(true)) {
            return;
        }
        drop(timeout_at(due_at, requests.changed()).await);
    }
}

/// Runs a task for each sibling in any revision of `topology` and for each used shard.
pub async fn share_budget_forever(agent: Arc<Agent>, mut topology: watch::Receiver<Arc<Topology>>) {
    let (mut tasks, mut siblings, mut shards) = (JoinSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut record = agent.network.get_records().subscribe();
    loop {
        let revision = topology.borrow_and_update().clone();
        for sibling in revision.list_bank_agents(agent.bank) {
            if sibling != agent.id && siblings.insert(sibling) {
                tasks.spawn(exchange_journals_forever(agent.clone(), sibling));
            }
        }
        let used_shards = list_arbitrating_shards(&revision, &record.borrow_and_update());
        for shard in used_shards {
            if shards.insert(shard) {
                tasks.spawn(update_register_forever(agent.clone(), shard));
            }
        }
        if (tokio::select! {
            result = topology.changed() => result,
            result = record.changed() => result,
        })
        .is_err()
        {
            return std::future::pending().await;
        }
    }
}

/// Gives a stopping agent's siblings its last charges, so that they can use the whole budget without it.
pub async fn hand_over_budget(agent: &Agent) {
    let (journal, signals) = (&agent.contributor.journal, &agent.contributor.core.signals);
    let mut changes = signals.state_changed.subscribe();
    signals.exchange_needed.send_replace(());
    let attachment = async {
        while let Ok(false) = journal
            .run_without_sync(|journal| Ok(journal.is_attached()))
            .await
        {
            drop(changes.changed().await);
        }
    };
    drop(timeout(HANDOVER_TIMEOUT, attachment).await);
}
