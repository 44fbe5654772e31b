//! The replica process: connects a [`Ledger`] to the transport, the disk and the process's signals.

use std::{collections::HashMap, convert::Infallible, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use bulwark_consensus::{Config, Environment, Identity, ReplicaIndex};
use bulwark_messages::{
    heartbeat::HEARTBEAT_INTERVAL_MS,
    ledger_api::{GroupRequest, LedgerRequest, LedgerResponse},
};
use bulwark_node::{NodeContext, Readiness};
use bulwark_transport::{Channel, Inbox, Incoming, MAX_CALL_COUNT, Network};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
    topology::Topology,
    wire,
};
use futures::FutureExt;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{Semaphore, watch},
    task::JoinSet,
};

use crate::{
    ClusterView, Ledger, LedgerOptions, ShardEpochs,
    data_directory::{enter_epoch, lock_data_directory, remove_consent_marker, remove_input_store},
    epoch_end::wait_for_epoch_end,
    shard_network::ShardNetwork,
    store::DiskStore,
};

/// One thread serves about 15,000 jobs/s. See `journal/ledger-throughput.md`.
const CLIENT_THREAD_COUNT: usize = 2;
/// The most request bytes of one caller in progress. A further call ends as unanswered, which its caller must take
/// for an unknown outcome. So this holds the longest submission without a hold for each call that a link can have in progress.
const MAX_CALLER_BYTES: usize = MAX_CALL_COUNT * (5 << 10);
/// Signatures are a third of the leader's work. A report with this many is verified on a thread of
/// its own, which pays for the two thread switches. See `journal/ledger-throughput.md`.
const MIN_OFFLOADED_COMPLETION_COUNT: usize = 8;
/// Each such thread waits for a commit, so they must not fill the pool that writes the log.
static OFFLOAD_PERMITS: Semaphore = Semaphore::const_new(32);
/// Lets the last responses, which name the next leader, leave before the connections close.
const FLUSH_DELAY: Duration = Duration::from_millis(20);
const READINESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Below the pause after which a replica is excluded.
const READINESS_LIFETIME: Duration = Duration::from_secs(1);
const POLICY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Creates the storage of a new shard's replica. A replica that replaces a lost one starts from an
/// empty directory instead, and recovers from its peers.
pub fn initialize(data_directory: &Path) -> Result<()> {
    bulwark_consensus::initialize(data_directory)
        .with_context(|| format!("cannot initialize {}", data_directory.display()))
}

/// Runs a replica until `context.shutdown` is cancelled or its storage fails.
///
/// Replication runs on the current runtime. Clients get another, so that their requests never queue
/// ahead of a heartbeat, and replication wakes no thread that would only look for work to steal.
pub async fn run(context: NodeContext) -> Result<()> {
    let _lock = lock_data_directory(&context.config.data_directory)?;
    // A consent takes this one too, since its operator can name another data directory.
    let _identity_lock = lock_data_directory(&context.config.identity_directory)?;
    let client_runtime = Builder::new_multi_thread()
        .worker_threads(CLIENT_THREAD_COUNT)
        .thread_name("ledger-clients")
        .enable_all()
        .build()?;
    // Dropping a runtime blocks, which a task must not do.
    let client_runtime = scopeguard::guard(client_runtime, Runtime::shutdown_background);
    serve_replica(context, client_runtime.handle()).await
}

async fn serve_replica(mut context: NodeContext, client_runtime: &Handle) -> Result<()> {
    let client_inboxes = [Channel::Ledger, Channel::Inputs]
        .map(|channel| (context.network).route_channel(channel, client_runtime.clone()));
    // A replica only opens the connections of this channel.
    drop((context.network).route_channel(Channel::Batch, client_runtime.clone()));
    drop(context.network.open_channel(Channel::Batch));
    let NodeId::Ledger(ReplicaId { shard, replica }) = context.config.node else {
        bail!("{} is not a ledger replica", context.config.node);
    };
    if !bulwark_consensus::has_storage(&context.config.data_directory)
        && !context.wait_for_policies(shard).await
    {
        return Ok(());
    }
    let (ledger, identity) = start_ledger(&context, shard, replica).await?;
    let mut clients = JoinSet::new();
    for mut inbox in client_inboxes {
        let ledger = ledger.clone();
        clients.spawn_on(
            async move { serve_inbox(&ledger, &mut inbox, &mut JoinSet::new()).await },
            client_runtime,
        );
    }
    let sequencer_ledger = ledger.clone();
    clients.spawn_on(
        async move { match sequencer_ledger.run_sequencer().await {} },
        client_runtime,
    );
    let (heir, network) = (ledger.clone(), context.network.clone());
    let connect = move |source| bulwark_transport::LedgerClient::new(network.clone(), source);
    clients.spawn_on(
        async move { match heir.import_shards_forever(connect).await {} },
        client_runtime,
    );
    let mut requests = JoinSet::new();
    let peers = ShardNetwork::new(&context, shard, Channel::Raft);
    let epoch_end = wait_for_epoch_end(
        identity,
        &*peers,
        &context.config.data_directory,
        context.records.subscribe(),
        context.topology.clone(),
    );
    let stop = async {
        let result = tokio::select! {
            result = ledger.maintain_replica() => result.map_err(|failure| anyhow!(failure)),
            () = context.shutdown.cancelled() => Ok(()),
            never = check_policies_forever(&ledger, &context.readiness) => match never {},
            error = epoch_end => Err(error),
            Err(error) = consume_consent(&ledger, &context.config.data_directory, identity.epoch) => Err(error),
            never = report_connections_forever(&ledger, &context.network, &context.topology) => match never {},
            never = publish_readiness(&ledger, &context.readiness) => match never {},
        };
        ledger.shutdown().await;
        tokio::time::sleep(FLUSH_DELAY).await;
        result
    };
    let result = tokio::select! {
        result = stop => result,
        () = serve_inbox(&ledger, &mut context.inbox, &mut requests) => Err(anyhow!("the inbox closed")),
    };
    clients.shutdown().await;
    requests.shutdown().await;
    result
}

/// Returns the replica and the identity of its log.
async fn start_ledger(
    context: &NodeContext,
    shard: ShardId,
    replica: ReplicaIndex,
) -> Result<(Arc<Ledger>, Identity)> {
    let directory = context.config.data_directory.clone();
    let topology = context.topology.borrow().clone();
    let record = context.records.get_record();
    let open_storage = move || {
        let epochs = ShardEpochs {
            shard,
            record: &record,
            topology: &topology,
        };
        let config = Config::new(replica, REPLICA_COUNT as u8);
        let config = epochs.configure_epoch(config, enter_epoch(epochs, &directory)?);
        // The environment's lock on the directory covers the store too.
        let environment = Environment::open(&directory)?;
        remove_input_store(&directory)?;
        anyhow::Ok((config, environment, DiskStore::open(&directory)?))
    };
    let (config, environment, store) = (tokio::task::spawn_blocking(open_storage).await?)
        .with_context(|| format!("cannot open {}", context.config.data_directory.display()))?;
    let (topology, policies) = (context.topology.clone(), context.policies.clone());
    let skew_bound_ms = topology.borrow().settings.clock_skew_bound_ms;
    let build_network = |channel| ShardNetwork::new(context, shard, channel);
    let identity = config.identity;
    metrics::gauge!("bulwark_ledger_epoch").set(identity.epoch);
    let options = LedgerOptions {
        shard,
        config: Config {
            clock_skew_bound: Duration::from_millis(skew_bound_ms),
            ..config
        },
        environment,
        network: build_network(Channel::Raft),
        relay_network: build_network(Channel::Inputs),
        batch_network: Arc::new(context.network.clone()),
        store: Arc::new(store),
        records: context.records.clone(),
        get_view: Box::new(move || ClusterView {
            topology: topology.borrow().clone(),
            policies: policies.borrow().clone(),
        }),
    };
    Ok((Ledger::start(options).await?, identity))
}

/// A founder can copy the state from the others instead of restoring it.
async fn consume_consent(ledger: &Ledger, data_directory: &Path, epoch: u32) -> Result<()> {
    let mut status = ledger.watch_status();
    while !ledger.is_voter() {
        status.changed().await?;
    }
    let directory = data_directory.to_owned();
    Ok(tokio::task::spawn_blocking(move || remove_consent_marker(&directory, epoch)).await??)
}

async fn publish_readiness(ledger: &Ledger, readiness: &Readiness) -> Infallible {
    let mut receiver = ledger.watch_status();
    loop {
        let status = receiver.borrow_and_update().clone();
        tracing::info!(role = ?status.role, leader = status.leader, term = status.term, "replica status");
        readiness.set_fault("replication", status.fence.map(|fence| fence.to_string()));
        loop {
            let expires_at = std::time::Instant::now() + READINESS_LIFETIME;
            readiness.set_unready_cause(ledger.find_unready_cause());
            readiness.set_expiry(expires_at);
            tokio::select! {
                Ok(()) = receiver.changed() => break,
                () = tokio::time::sleep(READINESS_CHECK_INTERVAL) => {}
            }
        }
    }
}

async fn check_policies_forever(ledger: &Ledger, readiness: &Readiness) -> Infallible {
    loop {
        // The state of a replica that still replays its log has former versions.
        let cause = ledger
            .describe_missing_policy()
            .filter(|_| ledger.is_voter());
        readiness.set_fault("policies", cause);
        readiness.set_fault("epoch", ledger.describe_ended_epoch());
        readiness.set_fault("adoption", ledger.describe_record_fault());
        tokio::time::sleep(POLICY_CHECK_INTERVAL).await;
    }
}

async fn report_connections_forever(
    ledger: &Ledger,
    network: &Network,
    topology: &watch::Receiver<Arc<Topology>>,
) -> Infallible {
    loop {
        tokio::time::sleep(Duration::from_millis(HEARTBEAT_INTERVAL_MS)).await;
        let topology = topology.borrow().clone();
        let nodes = topology.list_endpoints().map(|(node, _)| node);
        // A stalled connection closes only after 1.5 s, which is half of the default timeout.
        ledger.record_clients(
            nodes.filter(|&node| network.has_working_inbound_connection(node, Channel::Ledger)),
        );
    }
}

async fn serve_inbox(ledger: &Arc<Ledger>, inbox: &mut Inbox, requests: &mut JoinSet<()>) {
    let mut budgets = HashMap::new();
    while let Some(incoming) = inbox.recv().await {
        while requests.try_join_next().is_some() {}
        match (incoming.channel, incoming.from) {
            (Channel::Raft | Channel::Inputs, NodeId::Ledger(peer)) => {
                let response = ledger.handle_peer_request(peer.replica, incoming.payload);
                requests.spawn(async move { incoming.responder.respond(response.await) });
            }
            (Channel::Raft, NodeId::Archive(_)) => {
                let ledger = ledger.clone();
                requests.spawn(async move {
                    let response = ledger.handle_archive_request(&incoming.payload).await;
                    incoming.responder.respond(response);
                });
            }
            (Channel::Ledger, caller) => {
                let budget = (budgets.entry(caller))
                    .or_insert_with(|| Arc::new(Semaphore::new(MAX_CALLER_BYTES)));
                let byte_count = incoming.payload.len() as u32;
                if let Ok(permit) = budget.clone().try_acquire_many_owned(byte_count) {
                    requests.spawn(serve_request(ledger.clone(), incoming).map(|()| drop(permit)));
                }
            }
            _ => {}
        }
    }
}

async fn dispatch_request(
    ledger: Arc<Ledger>,
    caller: NodeId,
    request: LedgerRequest,
) -> LedgerResponse {
    let is_large_report = matches!(&request, LedgerRequest::WitnessedGroup(_, GroupRequest::Report(report))
    if report.batches.completions.len() >= MIN_OFFLOADED_COMPLETION_COUNT);
    if is_large_report && let Ok(_permit) = OFFLOAD_PERMITS.try_acquire() {
        let handle = move || Handle::current().block_on(ledger.handle_request(caller, request));
        return tokio::task::spawn_blocking(handle)
            .await
            .unwrap_or(LedgerResponse::OutcomeUnknown);
    }
    ledger.handle_request(caller, request).await
}

async fn serve_request(ledger: Arc<Ledger>, incoming: Incoming) {
    let request = wire::decode(&incoming.payload);
    drop(incoming.payload);
    let response = match request {
        Ok(request) => dispatch_request(ledger, incoming.from, request).await,
        Err(error) => LedgerResponse::Rejected(error.to_string()),
    };
    incoming.responder.respond(wire::encode(&response));
}

#[cfg(test)]
mod tests {
    use bulwark_messages::{
        batch_api::{BorrowerEnvelope, CheckSubmission},
        ledger_api::BankRequest,
    };
    use bulwark_types::{
        MAX_CONTRIBUTOR_COUNT,
        batch::{EncryptedBorrower, EncryptedRequest, WrappedKey},
        ids::BankId,
        keys::RootSecret,
        options::Priority,
        reference::MAX_REFERENCE_LENGTH,
    };

    use super::*;
    use crate::testing::build_terminal_entry;

    #[test]
    fn byte_limit_of_a_caller_holds_the_longest_submission_for_each_call() {
        let mut header = build_terminal_entry(0).record.header;
        header.contributors = (0..MAX_CONTRIBUTOR_COUNT as u16).map(BankId).collect();
        let secret: RootSecret = "01".repeat(32).parse().unwrap();
        let reference = "\u{10000}".repeat(MAX_REFERENCE_LENGTH);
        header.reference = Some(secret.seal_reference(&header, &reference).into());
        let key = WrappedKey {
            key_id: [1; 4],
            ciphertext: [2; 16],
        };
        let submission = CheckSubmission {
            header,
            timeout_ms: u32::MAX,
            route_revision: u64::MAX,
            borrower: BorrowerEnvelope {
                borrower: EncryptedBorrower(vec![3; EncryptedBorrower::MAX_LENGTH].into()),
                wrapped_keys: vec![key; MAX_CONTRIBUTOR_COUNT],
            },
            request: EncryptedRequest(vec![4; EncryptedRequest::LENGTH].into()),
            claim: None,
            priority: Priority::Live,
            has_callback: true,
        };
        let request = BankRequest::SubmitCheck(submission.into());
        let length = wire::encode(&LedgerRequest::Bank(Default::default(), request)).len();
        assert!(
            length * MAX_CALL_COUNT <= MAX_CALLER_BYTES,
            "a submission has {length} bytes"
        );
    }
}
