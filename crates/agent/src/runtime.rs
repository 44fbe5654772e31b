//! Starts and stops an agent's tasks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::bail;
use bulwark_messages::ledger_api::WebhookSetting;
use bulwark_node::NodeContext;
use bulwark_transport::Channel;
use bulwark_types::{
    ids::{NodeId, ShardId},
    topology::Topology,
};
use tokio::{sync::watch, task::JoinSet, time::timeout};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    agent::Agent,
    book_status::{read_future_books, report_findings_forever},
    books::exchange_books_forever,
    callbacks::{Webhook, deliver_callbacks, report_webhook_forever, restore_pause},
    contribution::{
        hand_over_budget, report_contribution_health_forever, serve_inbox, share_budget_forever,
    },
    contributor::Contributor,
    credentials::{Credentials, parse_agent_table},
    heartbeats::send_heartbeats_forever,
    hold_host::{keep_holds_forever, report_hold_faults_forever},
    http::{Server, build_router},
    membership::describe_membership_fault,
    policies::{report_policies_forever, update_policy_fault},
    positions::PositionSource,
    revisions::{report_disconnected_banks_forever, update_topology_fault},
    secret_scan::verify_root_secret,
    shard::Shard,
};

/// How long readiness waits for the connections to other agents, of which some may be paused.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a stopping agent contributes while its callbacks drain. With 3 s for the API's requests and
/// 1 s for the last contributions, that leaves 1 s of a process's 10 s to close the journal.
const LAST_CONTRIBUTIONS_TIMEOUT: Duration = Duration::from_secs(5);

/// Validates the `[agent]` table of `file` as a start does, except for its source of positions.
pub fn check_config(file: &bulwark_node::ConfigFile) -> anyhow::Result<()> {
    let config = parse_agent_table(&file.agent_table)?;
    config.get_webhook_setting()?;
    Webhook::new(&config, &file.directory, Credentials::new(&config)?)?;
    config.query_budget.validate()?;
    Ok(())
}

/// Runs the agent of `context` until its shutdown.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let NodeId::Agent(id) = context.config.node else {
        bail!("{} is not a bank", context.config.node);
    };
    let config = parse_agent_table(&context.agent_table)?;
    let credentials = Credentials::new(&config)?;
    let base_directory = &context.config_directory;
    let webhook_setting = config.get_webhook_setting()?;
    let webhook = Webhook::new(&config, base_directory, credentials.clone())?.map(Arc::new);
    (context.topology.borrow().settings.get_id_schemes()).map_err(Clone::clone)?;
    let positions = Arc::new(PositionSource::open(&config.positions, &context).await?);
    config.query_budget.validate()?;
    let contributor = Contributor::open(id, &config, positions.clone(), &context)?;
    contributor.report_health(&context.readiness).await;
    let future_books = read_future_books(&context.config.data_directory);
    let agent = Arc::new(Agent::new(id, &context, contributor, future_books));
    let router = build_router(agent.clone(), credentials.clone());
    let server = Server::bind(&config, base_directory, &context.readiness)?;

    let mut background_tasks = JoinSet::new();
    let stop_serving = CancellationToken::new();
    let agent_server = tokio::spawn(serve_inbox(
        agent.clone(),
        context.inbox,
        stop_serving.clone(),
    ));
    if let Some(url) = &config.callback_url {
        let data_directory = &context.config.data_directory;
        background_tasks.spawn(restore_pause(&agent.callback_holds, data_directory, url));
    }
    background_tasks.spawn(credentials.follow_file(
        context.config_text,
        context.readiness.build_report("configuration"),
    ));
    background_tasks.spawn(keep_holds_forever(agent.clone()));
    background_tasks.spawn(share_budget_forever(
        agent.clone(),
        context.topology.clone(),
    ));
    background_tasks.spawn(positions.report_health_forever(context.readiness.clone()));
    background_tasks.spawn(report_contribution_health_forever(
        agent.clone(),
        context.readiness.clone(),
    ));
    background_tasks.spawn(report_disconnected_banks_forever(
        agent.clone(),
        context.readiness.clone(),
    ));
    background_tasks.spawn(report_findings_forever(
        agent.clone(),
        context.config.data_directory.clone(),
    ));
    let is_connected = Arc::new(AtomicBool::new(false));
    let update_readiness = {
        let (agent, is_connected) = (agent.clone(), is_connected.clone());
        // The first heartbeat can precede the first directory.
        (context.readiness).set_fault("membership", describe_membership_fault(&agent));
        move || {
            update_policy_fault(&agent, &context.readiness);
            update_topology_fault(&agent, &context.readiness);
            (context.readiness).set_fault("membership", describe_membership_fault(&agent));
            let fault =
                (agent.shards.list_used()).find_map(|shard| shard.ledger.witness.find_fault());
            (context.readiness).set_fault("seen entries", fault.map(|error| error.to_string()));
            agent.shards.update_settled_revision();
            let has_ready_shard = agent.shards.has_ready_owner();
            (context.readiness).set_ready(is_connected.load(Ordering::SeqCst) && has_ready_shard);
        }
    };
    // These connections show which banks have this agent's keys.
    let first_attempts = context.network.open_channel(Channel::Agent);
    // Otherwise the first batches pay for the handshakes with the workers.
    drop(context.network.open_channel(Channel::Batch));
    let (starting_agent, on_connected) = (agent.clone(), update_readiness.clone());
    background_tasks.spawn(async move {
        drop(timeout(CONNECTION_TIMEOUT, first_attempts).await);
        let on_started = || {
            is_connected.store(true, Ordering::SeqCst);
            on_connected();
        };
        report_hold_faults_forever(&starting_agent, on_started).await
    });
    let mut dispatchers = tokio::spawn(run_shard_tasks(
        agent.clone(),
        context.topology,
        webhook,
        webhook_setting,
        update_readiness,
    ));
    tracing::info!(agent = %agent.id, address = %config.http_address, "serving the HTTP API");
    let (runtimes, shutdown) = (context.api_runtimes, agent.shutdown.clone());
    let listener_runtime = runtimes[0].clone();
    let serve = async move { server.serve(router, &runtimes, &shutdown).await };
    AbortOnDropHandle::new(listener_runtime.spawn(serve)).await?;
    let early_result = timeout(LAST_CONTRIBUTIONS_TIMEOUT, &mut dispatchers).await;
    stop_serving.cancel();
    agent_server.await?;
    hand_over_budget(&agent).await;
    background_tasks.shutdown().await;
    agent.contributor.journal.close().await;
    let shard_tasks = match early_result {
        Ok(result) => result?,
        Err(_) => dispatchers.await?,
    };
    for mut tasks in shard_tasks {
        tasks.shutdown().await;
    }
    Ok(())
}

/// The tasks that end with a shard's removal.
#[derive(Default)]
struct ShardTasks {
    /// Ends by itself after the shutdown.
    dispatcher: JoinSet<()>,
    others: JoinSet<()>,
}

impl ShardTasks {
    fn spawn(
        agent: &Arc<Agent>,
        id: ShardId,
        webhook: Option<Arc<Webhook>>,
        webhook_setting: WebhookSetting,
        on_directory: impl Fn() + Send + 'static,
    ) -> Self {
        let mut tasks = Self::default();
        let (others, poller) = (&mut tasks.others, agent.clone());
        others.spawn(exchange_books_forever(agent.clone(), id));
        others.spawn(send_heartbeats_forever(agent.clone(), id));
        others.spawn(report_policies_forever(agent.clone(), id));
        others.spawn(async move { poller.shards[&id].poll_directory(on_directory).await });
        others.spawn(report_webhook_forever(agent.clone(), id, webhook_setting));
        if let Some(webhook) = webhook {
            let (runtime, agent) = (agent.network.get_runtime(Channel::Ledger), agent.clone());
            let dispatch =
                async move { deliver_callbacks(&agent, &agent.shards[&id], &webhook).await };
            tasks.dispatcher.spawn_on(dispatch, &runtime);
        }
        tasks
    }
}

/// Runs the tasks of each shard of any revision of `topology`, until its removal. After the shutdown it waits for the
/// delivery of callbacks to stop, and returns the other tasks.
async fn run_shard_tasks(
    agent: Arc<Agent>,
    mut topology: watch::Receiver<Arc<Topology>>,
    webhook: Option<Arc<Webhook>>,
    webhook_setting: WebhookSetting,
    on_directory: impl Fn() + Clone + Send + 'static,
) -> Vec<JoinSet<()>> {
    let (mut shard_tasks, mut secret_scans) = (BTreeMap::<_, ShardTasks>::new(), JoinSet::new());
    let mut scanned_ids = BTreeSet::new();
    let mut record = agent.network.get_records().subscribe();
    loop {
        (agent.shards).connect_shards(&topology.borrow_and_update(), &agent.network);
        agent.holds.add_shards(agent.shards.list_used_ids());
        for id in agent.shards.list_all_ids() {
            if scanned_ids.insert(id) {
                secret_scans.spawn(verify_root_secret(agent.clone(), id));
            }
            if !agent.get_record().is_removed(id) {
                shard_tasks.entry(id).or_insert_with(|| {
                    ShardTasks::spawn(
                        &agent,
                        id,
                        webhook.clone(),
                        webhook_setting,
                        on_directory.clone(),
                    )
                });
            } else if let Ok(shard) = agent.shards.get(id) {
                if let Some(mut tasks) = shard_tasks.remove(&id) {
                    tasks.dispatcher.shutdown().await;
                    tasks.others.shutdown().await;
                }
                shard.disconnect();
                (agent.book_agreement).send_modify(|agreement| agreement.remove_shard(id));
            }
        }
        let change = agent.shutdown.run_until_cancelled(async {
            tokio::select! {
                result = topology.changed() => result,
                result = record.changed() => result,
            }
        });
        if !matches!(change.await, Some(Ok(()))) {
            let mut remaining_tasks = vec![secret_scans];
            for tasks in shard_tasks.into_values() {
                tasks.dispatcher.join_all().await;
                remaining_tasks.push(tasks.others);
            }
            return remaining_tasks;
        }
        agent.shards.values().for_each(Shard::request_refresh);
    }
}
