//! The state machine of one worker, which routes inputs to its parts.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bulwark_messages::{
    batch_api::MemberMessage,
    ledger_api::{GroupRecord, GroupRequest, GroupResponse},
};
use bulwark_sealing::{SeedExchange, Unsealer};
use bulwark_signing::{KeyAction, KeyManager, KeyShare};
use bulwark_types::{
    GROUP_SIZE,
    batch::BatchInput,
    ids::{Digest, NodeId, WorkerId},
    policy::PolicySet,
    record::ClusterRecord,
    topology::Topology,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    Counters, LedgerCall, Message, Now, Output, WorkerSetup, WorkerStatus,
    block_store::BlockStore,
    clock::RunningClock,
    context::Context,
    coordinator::Coordinator,
    election::Election,
    liveness::Liveness,
    member::{Environment, Member},
    message::{
        BatchMessage, GuestStatus, Heartbeat, Leadership, Measurements, MemberState, Retention,
    },
    seats::Seats,
    seeds::Seeds,
    utilization::Utilization,
};

/// How long a leaving member keeps answering, so that its running leases finish.
const MIN_SHUTDOWN_DURATION: Duration = Duration::from_millis(150);
/// How long a leaving coordinator waits for a successor.
const MAX_SHUTDOWN_DURATION: Duration = Duration::from_secs(1);
/// The shortest time between two updates of the measurements, which need not follow every message.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(10);

/// One worker, without sockets, disk or clock.
///
/// After one or more `handle_*` calls, call [`Self::poll_output`] until it returns `None`, and then
/// arrange a call of [`Self::handle_timeout`] at [`Self::get_next_timeout`].
pub struct Worker {
    context: Context,
    keys: KeyManager,
    liveness: Liveness,
    election: Election,
    store: BlockStore,
    seats: Seats,
    seeds: Seeds,
    member: Member,
    coordinator: Option<Coordinator>,
    /// The newest term that this boot has coordinated. No term is coordinated twice.
    coordinated_term: u64,
    /// The read for the newest `ProbeRequest`, with that request's sender and ID.
    probe_read: Option<(LedgerCall, u8, u64)>,
    next_retention_time: Duration,
    next_measurement_time: Duration,
    shutdown_time: Option<Duration>,
    utilization: Utilization,
    was_stocked: bool,
    /// Whether an input since the last output may concern more than the member's leases.
    has_new_input: bool,
    /// Whether the member's leases get a slice of work before the next output.
    has_new_slice: bool,
}

impl Worker {
    /// Boots a worker. A corrupt key file is treated as a lost one, and repaired.
    pub fn new(setup: WorkerSetup, now: Now) -> Self {
        let WorkerSetup {
            id,
            config,
            topology,
            policies,
            secret,
            key_file,
            registered_key,
            seed_file,
            seed,
        } = setup;
        let mut keys = KeyManager::new(id.member);
        keys.load_registered_key(registered_key);
        if let Some(Err(error)) = key_file.map(|file| keys.load_key_file(&file)) {
            tracing::warn!(%error, "the key share will be repaired");
        }
        let seeds = Seeds::new(SeedExchange::new(
            id,
            &secret,
            &topology,
            seed_file.as_deref(),
        ));
        // Only this worker's root secret decrypts its seed tables, so they show whose files these are.
        if !seeds.exchange.has_any_table() {
            keys.distrust_key_file();
        }
        let mut rng = ChaCha20Rng::from_seed(seed);
        let context = Context {
            id,
            incarnation: rng.random(),
            recovery_id: 0,
            config,
            topology,
            clock: RunningClock::new(now.monotonic),
            wall_time: now.wall,
            rng,
            counters: Counters::default(),
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
            call_count: 0,
        };
        Self {
            context,
            keys,
            liveness: Liveness::default(),
            election: Election::default(),
            store: BlockStore::default(),
            seats: Seats::default(),
            seeds,
            member: Member::new(Unsealer::new(id, &secret), policies),
            coordinator: None,
            coordinated_term: 0,
            probe_read: None,
            next_retention_time: Duration::ZERO,
            next_measurement_time: Duration::ZERO,
            shutdown_time: None,
            utilization: Utilization::default(),
            was_stocked: false,
            has_new_input: true,
            has_new_slice: false,
        }
    }

    /// Handles a message whose `sender` the transport has authenticated.
    pub fn handle_message(&mut self, now: Now, sender: WorkerId, message: Message) {
        self.set_time(now);
        if sender != self.context.id && usize::from(sender.member) < GROUP_SIZE {
            self.route_message(sender, message);
        }
    }

    /// Handles a message of an agent or a replica, whose identity the transport has authenticated.
    pub fn handle_member_message(&mut self, now: Now, sender: NodeId, message: MemberMessage) {
        self.set_time(now);
        if !self.context.id.is_spare() {
            let (member, mut environment) = self.borrow_member();
            member.handle_member_message(&mut environment, sender, message);
        }
    }

    /// Handles the response to an [`Output::FetchInput`] of `digest`. A failed call needs no notice.
    pub fn handle_fetched_input(&mut self, now: Now, digest: Digest, input: Option<BatchInput>) {
        self.set_time(now);
        self.member.handle_fetched_input(digest, input);
    }

    /// Handles the ledger's response to `call`. A failed call needs no notice.
    pub fn handle_ledger_response(&mut self, now: Now, call: LedgerCall, response: GroupResponse) {
        self.set_time(now);
        self.has_new_input = true;
        if let Some((_, member, id)) = self.probe_read.take_if(|read| read.0 == call) {
            (self.context).send_to_member(member, Message::ProbeResponse { id });
        }
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.record_ledger_response(call);
        }
        match (response, &mut self.coordinator) {
            (GroupResponse::Group(record), _) => self.handle_record(record),
            // The next term withdraws all stock from before the recovery.
            (GroupResponse::BatchLeases(polled), _)
                if polled.recovery_id != self.context.recovery_id =>
            {
                self.coordinator = None
            }
            (GroupResponse::BatchLeases(polled), Some(coordinator)) => {
                (polled.leases.iter())
                    .for_each(|entry| self.store.record_lease(entry.lease.blocks));
                coordinator.handle_leases(&mut self.context, call, polled)
            }
            (GroupResponse::Reported { live_rows, .. }, Some(coordinator)) => {
                coordinator.handle_reported(&self.context, call, &live_rows)
            }
            _ => {}
        }
    }

    /// Handles the passing of time, and the messages that the worker has sent to itself.
    pub fn handle_timeout(&mut self, now: Now) {
        self.set_time(now);
        self.has_new_input |= now.monotonic >= self.context.clock.get_monotonic_wake_time();
        while let Some(message) = self.context.loopback.pop_front() {
            self.route_message(self.context.id, message);
        }
    }

    /// Returns whether [`Self::poll_output`] has something to return.
    pub fn has_output(&mut self) -> bool {
        if std::mem::take(&mut self.has_new_slice) {
            let (member, mut environment) = self.borrow_member();
            member.take_steps(&mut environment);
            // Each start builds a large message, which should leave while it is in the cache.
            if self.context.outputs.is_empty()
                && !self.member.has_work()
                && self
                    .seats
                    .start_next_batch(&mut self.context, &mut self.store)
            {
                self.record_new_blocks();
            }
        }
        if std::mem::take(&mut self.has_new_input) {
            self.process_inputs();
        }
        !self.context.outputs.is_empty()
    }

    /// Returns the next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.has_output()
            .then(|| self.context.outputs.pop_front())?
    }

    /// Returns the monotonic time of the next [`Self::handle_timeout`], which may be the present.
    pub fn get_next_timeout(&self) -> Duration {
        match self.context.loopback.is_empty()
            && !self.member.has_work()
            && !self.seats.has_unstarted_batch()
        {
            true => self.context.clock.get_monotonic_wake_time(),
            false => self.context.clock.get_monotonic_now(),
        }
    }

    /// Takes the total time for which the worker has not been idle. Call it about every 100 ms.
    pub fn record_busy_time(&mut self, now: Now, busy_time: Duration) {
        self.utilization.record_busy_time(now.monotonic, busy_time);
    }

    /// Replaces the topology.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.seeds.exchange.set_topology(&topology);
        self.context.topology = topology;
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.check_topology(&self.context);
        }
    }

    /// Replaces the cluster record.
    pub fn set_record(&mut self, record: &ClusterRecord) {
        self.member.set_record(record);
    }

    /// Replaces the approved policies.
    pub fn set_policies(&mut self, policies: Arc<PolicySet>) {
        self.member.set_policies(policies);
    }

    /// Announces that the worker leaves, so that the others take over its roles.
    pub fn begin_shutdown(&mut self, now: Now) {
        self.set_time(now);
        self.shutdown_time.get_or_insert(self.context.get_now());
    }

    /// Returns whether the hand-over that [`Self::begin_shutdown`] started has ended.
    pub fn can_exit(&self) -> bool {
        let duration =
            if self.coordinator.is_some() && self.liveness.get_staying_members().is_quorum() {
                MAX_SHUTDOWN_DURATION
            } else {
                MIN_SHUTDOWN_DURATION
            };
        self.shutdown_time
            .is_some_and(|time| self.context.get_now() >= time + duration)
    }

    /// Returns a snapshot of the state.
    pub fn get_status(&self) -> WorkerStatus {
        WorkerStatus {
            is_spare: self.context.id.is_spare(),
            has_key: self.keys.get_key_share().is_some(),
            is_seed_table_missing: (self.seeds).is_table_missing(&self.context, &self.liveness),
            key_generation: self
                .keys
                .get_key_share()
                .map_or(0, KeyShare::get_generation),
            is_key_refresh_pending: self.keys.is_refresh_pending(),
            stock_block_count: self.store.count_blocks(),
            is_coordinator: self.coordinator.is_some(),
            live_members: self.liveness.get_live_members(),
            slow_members: self.liveness.get_slow_members(),
            is_slow: (self.liveness.get_slow_members()).contains(self.context.id.member),
            round_trip: self.liveness.get_quorum_round_trip(),
            utilization: self.utilization.get_mean(),
            was_stocked: self.was_stocked,
            guest_seat_count: self.seats.count_guest_seats(&self.context),
            session_count: self.member.count_sessions(),
            unleased_input_byte_count: self.member.count_unleased_input_bytes(),
            counters: self.context.counters,
        }
    }

    fn set_time(&mut self, now: Now) {
        self.context.clock.set_monotonic_now(now.monotonic);
        self.context.wall_time = now.wall;
        self.has_new_slice = true;
    }

    fn borrow_member(&mut self) -> (&mut Member, Environment<'_>) {
        let environment = Environment {
            context: &mut self.context,
            store: &mut self.store,
            liveness: &self.liveness,
            tables: self.seeds.exchange.get_tables(),
            key: self.keys.get_key_share(),
            coordinator: self.election.get_leadership().member,
        };
        (&mut self.member, environment)
    }

    /// Authorizes a message by its sender: a worker of another group takes part in preprocessing only.
    fn route_message(&mut self, sender: WorkerId, message: Message) {
        self.has_new_input |= !matches!(message, Message::Batch(..));
        let context = &mut self.context;
        let is_member = sender.group == context.id.group && !sender.is_spare();
        let get_shard = |worker| context.topology.get_worker_shard(worker);
        if is_member {
            self.liveness.record_activity(context, sender.member);
        } else if get_shard(sender) != get_shard(context.id) {
            return;
        }
        match message {
            Message::Generation(message) => {
                if let Some(coordinator) = self
                    .coordinator
                    .as_mut()
                    .filter(|_| message.plan.group == context.id.group)
                {
                    coordinator.record_generation(context, sender, message.plan.epoch);
                }
                if self
                    .seats
                    .handle_generation(context, &mut self.store, sender, message)
                {
                    self.record_new_blocks();
                }
            }
            message if is_member => self.route_member_message(sender.member, message),
            Message::GuestRequest { is_seated } => {
                let status = self.build_guest_status();
                (self.seats).handle_guest_request(&mut self.context, sender, is_seated, status);
            }
            Message::GuestStatus(status) => {
                if let Some(coordinator) = &mut self.coordinator {
                    coordinator.handle_guest_status(context, sender, status);
                }
            }
            _ => tracing::warn!(?sender, "ignored a message that only a member may send"),
        }
    }

    fn record_new_blocks(&mut self) {
        self.has_new_input = true;
        self.election.record_finished_batch();
        self.member.handle_new_blocks();
        (self.liveness).set_own_stock(&self.context, self.store.list_holdings(), true);
    }

    fn build_guest_status(&self) -> GuestStatus {
        let own_member = self.context.id.member;
        let state = self.liveness.get_heartbeat(own_member).state;
        GuestStatus {
            incarnation: self.context.incarnation,
            load: (self.shutdown_time.is_none()).then_some(self.coordinator.is_some().into()),
            is_slow: state.slow_members.contains(own_member),
            is_busy: self.utilization.is_saturated(),
        }
    }

    fn route_member_message(&mut self, member: u8, message: Message) {
        let context = &mut self.context;
        match message {
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(member, heartbeat),
            Message::Key(message) => {
                if let Err(error) = self.keys.handle_message(member, message, &mut context.rng) {
                    tracing::warn!(member, %error, "a key message failed");
                }
            }
            Message::Seeds(message) => (self.seeds).handle_message(context, member, message),
            Message::Batch(id, message) => {
                if let (BatchMessage::Answer(answer), Some(coordinator)) =
                    (&message, &mut self.coordinator)
                {
                    coordinator.handle_row_answer(context, member, id, answer.clone());
                    self.has_new_input = true;
                }
                let (own_member, mut environment) = self.borrow_member();
                own_member.handle_peer_message(&mut environment, member, id, message);
            }
            Message::ProbeRequest { id } => {
                self.probe_read = Some((context.call_ledger(GroupRequest::GetGroup), member, id));
            }
            Message::ProbeResponse { id } => {
                if let Some(coordinator) = &mut self.coordinator {
                    coordinator.handle_probe_response(context, member, id);
                }
            }
            _ => tracing::warn!(member, "ignored a message that a member may not send"),
        }
    }

    fn handle_heartbeat(&mut self, member: u8, mut heartbeat: Heartbeat) {
        let (leadership, retention) = (heartbeat.state.leadership, heartbeat.retention.take());
        if !self
            .liveness
            .record_heartbeat(&self.context, member, heartbeat)
        {
            return;
        }
        self.observe_leadership(leadership);
        if let Some(retention) = retention.filter(|_| leadership == self.election.get_leadership())
        {
            self.apply_retention(&retention);
        }
    }

    fn apply_retention(&mut self, retention: &Retention) {
        self.member.drop_sessions(&retention.tokens);
        for &(epoch, floor) in &retention.floors {
            for batch in self.store.raise_floor(epoch, floor) {
                (self.seats.spare_batches).insert_batch(self.context.get_now(), batch);
            }
        }
        (self.seats).stop_generators(self.context.id.group, retention.first_epochs);
    }

    fn observe_leadership(&mut self, leadership: Leadership) {
        if self.election.observe_leadership(leadership) {
            self.coordinator = None;
        }
    }

    fn handle_record(&mut self, record: GroupRecord) {
        self.keys.handle_registered_key(record.key.as_ref());
        let leadership = Leadership {
            term: record.term,
            member: record.coordinator,
            incarnation: record.incarnation,
        };
        self.observe_leadership(leadership);
        self.election.set_ledger_term(record.term);
        let is_own = (leadership.member, leadership.incarnation)
            == (self.context.id.member, self.context.incarnation);
        // The ledger leases no block of a term that was claimed before a recovery, so the group claims another.
        let is_obsolete = record.term < record.oldest_epoch.term;
        // An earlier record can be from the recovery's first entry, which does not raise `oldest_epoch` yet.
        if self.coordinated_term < record.oldest_epoch.term {
            self.coordinator = None;
        }
        if is_own
            && !is_obsolete
            && leadership == self.election.get_leadership()
            && record.term > self.coordinated_term
        {
            (self.coordinated_term, self.context.recovery_id) = (record.term, record.recovery_id);
            self.context.counters.term_count += 1;
            self.coordinator = Some(Coordinator::new(&self.context, record.term, &self.liveness));
        }
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_record(record);
        }
    }

    /// Does all that the inputs and the time call for, and sets the next wake-up.
    fn process_inputs(&mut self) {
        let now = self.context.get_now();
        self.context
            .clock
            .reset_wake_time(now + self.context.config.heartbeat_interval);
        self.seats.spare_batches.drop_expired(now);
        // A spare has no key, no peers and no jobs. It only answers requests and generation.
        if self.context.id.is_spare() {
            return;
        }
        self.update_keys();
        self.member.check_timeouts(&mut self.context);
        self.liveness.update_suspicions(&mut self.context);
        // At the next start, a stored table would pass a foreign key file as this worker's.
        if !self.keys.is_key_file_distrusted() {
            (self.seeds).send_requests(&mut self.context, self.liveness.get_live_members());
        }
        self.update_own_state();
        if now >= self.next_measurement_time {
            self.next_measurement_time = now + MEASUREMENT_INTERVAL;
            self.update_own_measurements();
        }
        self.election.send_claim(&mut self.context, &self.liveness);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.update_group(&mut self.context, &self.liveness);
            if now >= self.next_retention_time {
                self.next_retention_time = now + self.context.config.heartbeat_interval;
                let retention = coordinator.build_retention(now);
                self.apply_retention(&retention);
            }
        }
        self.liveness.send_heartbeats(&mut self.context, || {
            self.coordinator
                .as_ref()
                .map(|coordinator| coordinator.build_retention(now))
        });
    }

    fn update_own_state(&mut self) {
        let is_leaving = self.shutdown_time.is_some();
        let has_coordinator = match &self.coordinator {
            Some(coordinator) => {
                let outage =
                    coordinator.measure_generation_outage(self.context.get_now(), &self.liveness);
                !is_leaving
                    && !self.election.check_resignation(outage)
                    && coordinator.is_healthy(&mut self.context, &self.liveness)
            }
            None => {
                self.election.is_awaiting_record(&self.context)
                    || (self.election).has_remote_coordinator(&self.context, &self.liveness)
            }
        };
        let leadership = self.election.get_leadership();
        let coordinator_state = match &self.coordinator {
            Some(coordinator) => coordinator.build_state(),
            None => self.liveness.get_heartbeat(leadership.member).state,
        };
        // An announcement from before this member's first blocks may not know of its restart.
        self.was_stocked =
            self.was_stocked || (coordinator_state.is_stocked && self.store.count_blocks() > 0);
        let state = MemberState {
            heard_members: self.liveness.get_heard_members(),
            leadership,
            needs_coordinator: !has_coordinator,
            has_key: self.keys.get_key_share().is_some(),
            seed_table_id: self.seeds.exchange.get_table_id(),
            is_leaving,
            ..coordinator_state
        };
        self.liveness.set_own_state(&self.context, state);
    }

    fn update_own_measurements(&mut self) {
        let (context, liveness) = (&self.context, &mut self.liveness);
        // A shorter wait may be a pause that ends in a suspicion, or is tolerated.
        let margin = liveness.get_timeout(context) + context.config.heartbeat_interval;
        let measurements = Measurements {
            late_links: liveness.find_late_links(context),
            late_seats: (self.seats).list_late_seats(
                context,
                liveness.get_quorum_round_trip(),
                margin,
            ),
            queue_time_ms: self.seats.get_queue_time(context.id.group).as_millis() as u32,
            is_saturated: self.utilization.is_saturated(),
        };
        liveness.set_own_measurements(context, measurements);
        liveness.set_own_stock(context, self.store.list_holdings(), false);
    }

    fn update_keys(&mut self) {
        let context = &mut self.context;
        if let Some(entry) = context.topology.groups.get(&context.id.group) {
            self.keys.set_required_generation(entry.key_generation);
        }
        if let Err(error) = self
            .keys
            .handle_tick(context.get_now().as_millis() as u64, &mut context.rng)
        {
            tracing::warn!(%error, "key generation failed and will be repeated");
        }
        while let Some(action) = self.keys.poll_action() {
            match action {
                KeyAction::Send(member, message) => {
                    context.send_to_member(member, Message::Key(message))
                }
                KeyAction::Store(file) => context.outputs.push_back(Output::StoreKey(file)),
                KeyAction::StoreRegisteredKey(key) => {
                    context.outputs.push_back(Output::StoreRegisteredKey(key))
                }
                KeyAction::FetchKey => _ = context.call_ledger(GroupRequest::GetGroup),
                KeyAction::Register(key) => _ = context.call_ledger(GroupRequest::RegisterKey(key)),
            }
        }
    }
}
