//! Gets a worker its share of the group's registered key: from disk, by generation or by repair.
//!
//! Member 0 starts generation sessions while the ledger has no key. It stores its own share last,
//! after the four others have confirmed theirs, so any key that it has stored is safe to register.
//! It then asks them to send that key to the ledger too, which keeps the first key that three members
//! have sent. Until a member knows that key, it keeps the shares of its recent sessions.
//!
//! A restore can lose the registration. So each member stores the registered key before it signs. It
//! then registers that key whenever the ledger has none, and joins no further generation.
//!
//! Member 0 also starts refresh sessions while its share's generation is below the topology's.
//! [`crate::versions`] decides when their results are used.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
};

use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::{GROUP_SIZE, ids::PublicKey};
use bytes::Bytes;
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    KeyShare, SigningError,
    generation::{Generation, GenerationMessage},
    key_file::{decode_key_file, encode_key_file},
    list_peers,
    repair::{RepairHelper, RepairSession, RepairTarget},
    versions::{Holdings, PeerHoldings},
};

const INITIATOR: u8 = 0;
const RETRY_INTERVAL_MS: u64 = 250;
/// A session that a restart has broken is replaced after this time.
const GENERATION_TIMEOUT_MS: u64 = 3000;
/// The longest repair session lasts `RETRY_INTERVAL_MS`, doubled this many times.
const MAX_REPAIR_DOUBLING_COUNT: u32 = 5;
const MAX_STORED_SHARE_COUNT: usize = 16;

/// A message between two members of one group. It can hold secrets, so it needs a confidential link.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyMessage(Payload);

#[derive(Clone, Serialize, Deserialize)]
enum Payload {
    Generation(GenerationMessage),
    RepairRequest(RepairSession),
    RepairDelta(RepairSession, Vec<u8>),
    /// With the public key package of the session's version.
    RepairSigma(RepairSession, Vec<u8>, Bytes),
    /// The sender's holdings, which ask for the recipient's.
    HoldingsRequest(Holdings),
    HoldingsResponse(Holdings),
    /// Asks the recipient to register this key too, if it has a share of it and knows no registered key.
    RegistrationRequest(PublicKey),
}

impl fmt::Debug for KeyMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeyMessage(..)")
    }
}

/// What the worker must do for its [`KeyManager`], in order.
pub enum KeyAction {
    /// Send the message to this member. It may be lost.
    Send(u8, KeyMessage),
    /// Replace the key file atomically and durably, before any later action.
    Store(Zeroizing<Vec<u8>>),
    /// Store this key durably, before any later action, for [`KeyManager::load_registered_key`].
    StoreRegisteredKey(GroupKey),
    /// Send `GetGroup` to the ledger, and pass the key in its response to [`KeyManager::handle_registered_key`].
    FetchKey,
    /// Send `RegisterKey` to the ledger, and likewise pass on the key in its response.
    Register(GroupKey),
}

type EarlyDelta = (RepairSession, Zeroizing<Vec<u8>>);

enum Registration {
    Unknown,
    Absent,
    Present(GroupKey),
}

/// The key state of one worker.
pub struct KeyManager {
    member: u8,
    registration: Registration,
    /// The key that the ledger has had, also before this boot.
    registered_key: Option<GroupKey>,
    /// Whether the ledger's newest response lacks `registered_key`.
    is_registration_lost: bool,
    /// One for each key.
    stored_shares: Vec<KeyShare>,
    /// The newest key in a key file that another worker may have written. It is never registered.
    distrusted_key: Option<GroupKey>,
    peers: PeerHoldings,
    /// Whether the peers cannot sign with this member's share, which must then be repaired.
    is_share_unusable: bool,
    required_generation: u32,
    generation: Option<Generation>,
    generation_deadline_ms: u64,
    repair: Option<RepairTarget>,
    repair_retry_count: u64,
    repair_deadline_ms: u64,
    /// By the index of the member under repair.
    repair_helpers: BTreeMap<u8, RepairHelper>,
    /// The newest delta that came before its session's request, by target and helper. Only a request
    /// starts a session: if deltas did, those of two sessions would restart each other without end.
    early_deltas: BTreeMap<(u8, u8), EarlyDelta>,
    next_retry_ms: u64,
    actions: VecDeque<KeyAction>,
}

impl KeyManager {
    /// Creates the manager of a member that has no key file.
    pub fn new(member: u8) -> Self {
        Self {
            member,
            registration: Registration::Unknown,
            registered_key: None,
            is_registration_lost: false,
            stored_shares: Vec::new(),
            distrusted_key: None,
            peers: PeerHoldings::default(),
            is_share_unusable: false,
            required_generation: 0,
            generation: None,
            generation_deadline_ms: 0,
            repair: None,
            repair_retry_count: 0,
            repair_deadline_ms: 0,
            repair_helpers: BTreeMap::new(),
            early_deltas: BTreeMap::new(),
            next_retry_ms: 0,
            actions: VecDeque::new(),
        }
    }

    /// Loads the bytes of the last [`KeyAction::Store`]. After an error the share is repaired as if it were lost.
    pub fn load_key_file(&mut self, file: &[u8]) -> Result<(), SigningError> {
        self.stored_shares = decode_key_file(self.member, file)?;
        Ok(())
    }

    /// Declares that the loaded key file may be that of another group. Its shares are used only if
    /// the ledger or [`Self::load_registered_key`] names their key.
    pub fn distrust_key_file(&mut self) {
        self.distrusted_key =
            (self.stored_shares.last()).map(|share| share.get_group_key().clone());
    }

    /// Returns whether the key file is distrusted, and the registered key is still unknown.
    pub fn is_key_file_distrusted(&self) -> bool {
        self.distrusted_key.is_some() && self.registered_key.is_none()
    }

    /// Loads the key of the last [`KeyAction::StoreRegisteredKey`].
    pub fn load_registered_key(&mut self, key: Option<GroupKey>) {
        self.registered_key = key;
    }

    /// Returns this member's share of the registered key, once it has one.
    pub fn get_key_share(&self) -> Option<&KeyShare> {
        self.get_stored_share().filter(|_| !self.is_share_unusable)
    }

    fn get_stored_share(&self) -> Option<&KeyShare> {
        Some(&self.stored_shares[self.find_share_index()?])
    }

    fn find_share_index(&self) -> Option<usize> {
        let Registration::Present(key) = &self.registration else {
            return None;
        };
        (self.stored_shares.iter())
            .position(|share| share.get_group_key().public_key == key.public_key)
    }

    /// Takes the group's `key_generation` in the topology. Shares of a lower one are refreshed.
    ///
    /// No member takes part before its own topology asks for it, and so refuses a replaced member.
    pub fn set_required_generation(&mut self, generation: u32) {
        self.required_generation = generation;
    }

    /// Returns whether this member's share is of a lower generation than the required one.
    pub fn is_refresh_pending(&self) -> bool {
        (self.get_key_share())
            .is_some_and(|share| share.get_generation() < self.required_generation)
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<KeyAction> {
        self.actions.pop_front()
    }

    /// Takes the `key` of any `GroupRecord` from the ledger. Cheap to repeat.
    pub fn handle_registered_key(&mut self, key: Option<&GroupKey>) {
        self.is_registration_lost = key.is_none() && self.registered_key.is_some();
        match (&self.registration, key) {
            (Registration::Present(_), _) | (Registration::Absent, None) => return,
            (_, Some(key)) => {
                self.registration = Registration::Present(key.clone());
                self.generation = None;
                if self.registered_key.replace(key.clone()).as_ref() != Some(key) {
                    (self.actions).push_back(KeyAction::StoreRegisteredKey(key.clone()));
                }
            }
            (Registration::Unknown, None) => self.registration = Registration::Absent,
        }
        self.next_retry_ms = 0;
    }

    /// Starts and repeats what is unfinished. Call it about every 50 ms with a monotonic `now_ms`.
    pub fn handle_tick(
        &mut self,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        if now_ms < self.next_retry_ms {
            return Ok(());
        }
        self.next_retry_ms = now_ms + RETRY_INTERVAL_MS;
        if let Some(key) = (self.registered_key.as_ref()).filter(|_| self.is_registration_lost) {
            self.request_registration(key.clone());
            return Ok(());
        }
        if let Registration::Present(_) = self.registration {
            return self.maintain_share(now_ms, rng);
        }
        if self.member == INITIATOR && matches!(self.registration, Registration::Absent) {
            if let Some(key) = self.stored_shares.last().map(KeyShare::get_group_key)
                && Some(key) != self.distrusted_key.as_ref()
            {
                self.request_registration(key.clone());
                return Ok(());
            }
            self.renew_session(None, now_ms, rng)?;
        }
        self.actions.push_back(KeyAction::FetchKey);
        self.broadcast_generation()
    }

    fn maintain_share(
        &mut self,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        let settled_version = (self.get_key_share().map(|share| share.version))
            .filter(|_| !self.is_refresh_pending());
        for peer in list_peers(self.member) {
            if settled_version.is_none() || self.peers.get_active_version(peer) != settled_version {
                let holdings = Holdings::new(self.get_stored_share());
                self.send(peer, Payload::HoldingsRequest(holdings));
            }
        }
        match self.get_key_share() {
            None => self.renew_repair(now_ms, rng),
            Some(share) if self.member == INITIATOR && self.is_refresh_pending() => {
                self.renew_session(Some((share.clone(), self.required_generation)), now_ms, rng)?
            }
            Some(_) => {}
        }
        self.broadcast_generation()
    }

    /// Starts a session, unless one is in progress and has not timed out.
    fn renew_session(
        &mut self,
        base: Option<(KeyShare, u32)>,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        if self.generation.is_none() || now_ms >= self.generation_deadline_ms {
            self.generation = Some(Generation::new(rng.random(), self.member, base, rng)?);
            self.generation_deadline_ms = now_ms + GENERATION_TIMEOUT_MS;
        }
        Ok(())
    }

    /// Handles a message whose sender the transport has authenticated as member `peer` of this group.
    /// After an error the manager retries by itself.
    pub fn handle_message(
        &mut self,
        peer: u8,
        message: KeyMessage,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        if peer == self.member || usize::from(peer) >= GROUP_SIZE {
            return Err(SigningError::InvalidMember(peer));
        }
        match message.0 {
            Payload::Generation(message) => self.handle_generation(peer, &message, rng),
            Payload::RepairRequest(session) if peer == session.target => {
                self.join_repair(session, rng)
            }
            Payload::RepairDelta(session, delta) if session.helpers.contains(&peer) => {
                self.handle_delta(peer, session, &Zeroizing::new(delta))
            }
            Payload::RepairSigma(session, sigma, package) if session.helpers.contains(&peer) => {
                self.handle_sigma(peer, session, &Zeroizing::new(sigma), &package)
            }
            Payload::HoldingsRequest(holdings) => {
                self.handle_holdings(peer, holdings, rng)?;
                let holdings = Holdings::new(self.get_stored_share());
                self.send(peer, Payload::HoldingsResponse(holdings));
                Ok(())
            }
            Payload::HoldingsResponse(holdings) => self.handle_holdings(peer, holdings, rng),
            Payload::RegistrationRequest(public_key) => {
                let generated_key =
                    (self.stored_shares.iter().map(KeyShare::get_group_key)).find(|&key| {
                        key.public_key == public_key && Some(key) != self.distrusted_key.as_ref()
                    });
                let key = self.registered_key.as_ref().or(generated_key);
                self.actions.extend(key.cloned().map(KeyAction::Register));
                Ok(())
            }
            _ => Err(SigningError::InvalidMember(peer)),
        }
    }

    fn request_registration(&mut self, key: GroupKey) {
        for peer in list_peers(self.member) {
            self.send(peer, Payload::RegistrationRequest(key.public_key));
        }
        self.actions.push_back(KeyAction::Register(key));
    }

    fn send(&mut self, peer: u8, payload: Payload) {
        self.actions
            .push_back(KeyAction::Send(peer, KeyMessage(payload)));
    }

    /// Stores the result of a session: the share of a new key, or a pending one of the registered key.
    fn store_share(&mut self, share: KeyShare) -> Result<(), SigningError> {
        if let Some(index) = self.find_share_index() {
            self.stored_shares[index].add_pending_share(share);
        } else {
            if self.stored_shares.len() == MAX_STORED_SHARE_COUNT {
                self.stored_shares.remove(0);
            }
            self.stored_shares.push(share);
        }
        self.store_key_file()
    }

    fn activate_share(&mut self, share: KeyShare) -> Result<(), SigningError> {
        // A refresh session has the former share, and its difference to the new one.
        (self.generation, self.repair, self.is_share_unusable) = (None, None, false);
        (self.repair_retry_count, self.repair_deadline_ms) = (0, 0);
        self.repair_helpers.clear();
        self.early_deltas.clear();
        let Some(index) = self.find_share_index() else {
            return self.store_share(share);
        };
        self.stored_shares[index].activate_share(share);
        self.store_key_file()
    }

    fn store_key_file(&mut self) -> Result<(), SigningError> {
        let file = encode_key_file(&self.stored_shares)?;
        self.actions.push_back(KeyAction::Store(file));
        self.next_retry_ms = 0;
        Ok(())
    }

    fn handle_holdings(
        &mut self,
        peer: u8,
        holdings: Holdings,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        self.peers.insert(peer, holdings);
        let pending_shares = (self.get_stored_share().into_iter())
            .flat_map(|share| &share.pending_shares)
            .filter(|share| self.peers.can_activate(share.version));
        if let Some(share) = pending_shares.max_by_key(|share| share.version) {
            self.activate_share(share.clone())?;
        }
        self.is_share_unusable =
            (self.get_stored_share()).is_some_and(|share| self.peers.is_unusable(share.version));
        if self.get_key_share().is_some() {
            self.repair = None;
        } else if self.repair.is_none() && matches!(self.registration, Registration::Present(_)) {
            self.start_repair(rng);
        }
        Ok(())
    }

    fn broadcast_generation(&mut self) -> Result<(), SigningError> {
        for peer in list_peers(self.member) {
            if let Some(generation) = &self.generation {
                self.send(peer, Payload::Generation(generation.build_message(peer)?));
            }
        }
        Ok(())
    }

    fn handle_generation(
        &mut self,
        peer: u8,
        message: &GenerationMessage,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        let base = match (message.refresh_step, self.get_key_share()) {
            (None, _) if self.registered_key.is_none() => None,
            (Some(step), Some(share))
                if step.base_version == share.version
                    && share.get_generation() < step.generation
                    && step.generation <= self.required_generation =>
            {
                Some((share.clone(), step.generation))
            }
            _ => return Ok(()),
        };
        let is_refresh = base.is_some();
        let is_current = |generation: &Generation| generation.session_id == message.session_id;
        let is_new_session = peer == INITIATOR && !self.generation.as_ref().is_some_and(is_current);
        if is_new_session {
            self.generation = Some(Generation::new(message.session_id, self.member, base, rng)?);
        }
        let Some(generation) = self
            .generation
            .as_mut()
            .filter(|generation| is_current(generation))
        else {
            return Ok(());
        };
        let has_changed = generation.handle_message(peer, message)?;
        let can_store = is_refresh || self.member != INITIATOR || generation.is_confirmed();
        if let Some(share) = generation.share.take_if(|_| can_store) {
            self.store_share(share)?;
        }
        if is_new_session || has_changed {
            self.broadcast_generation()?;
        }
        Ok(())
    }

    /// Replaces a repair session that has timed out. The timeouts are 1, 2, 1, 4, 1, 2, 1, 8, ... retry
    /// intervals: a slow link needs a long session, and a lost message or a dead helper many sessions.
    fn renew_repair(&mut self, now_ms: u64, rng: &mut impl CryptoRng) {
        if now_ms < self.repair_deadline_ms {
            return;
        }
        self.start_repair(rng);
        if self.repair.is_some() {
            self.repair_retry_count += 1;
            let exponent =
                (self.repair_retry_count.trailing_zeros()).min(MAX_REPAIR_DOUBLING_COUNT);
            self.repair_deadline_ms = now_ms + (RETRY_INTERVAL_MS << exponent);
        }
    }

    fn start_repair(&mut self, rng: &mut impl CryptoRng) {
        self.repair = RepairTarget::new(self.member, &self.peers, rng);
        let Some(session) = self.repair.as_ref().map(|repair| repair.session) else {
            return;
        };
        for helper in session.helpers {
            self.send(helper, Payload::RepairRequest(session));
        }
    }

    fn join_repair(
        &mut self,
        session: RepairSession,
        rng: &mut impl CryptoRng,
    ) -> Result<(), SigningError> {
        let has_joined = self
            .repair_helpers
            .get(&session.target)
            .is_some_and(|helper| helper.session == session);
        let share = (self.get_stored_share()).and_then(|share| share.find_version(session.version));
        let Some(share) = share.filter(|_| !has_joined) else {
            return Ok(());
        };
        if session.helpers.contains(&session.target) {
            return Err(SigningError::InvalidMember(session.target));
        }
        let helper = RepairHelper::new(session, share, rng)?;
        let deltas = helper.own_deltas.clone();
        self.repair_helpers.insert(session.target, helper);
        for (peer, delta) in deltas.iter() {
            if *peer == self.member {
                self.handle_delta(*peer, session, delta)?;
            } else {
                self.send(*peer, Payload::RepairDelta(session, delta.clone()));
            }
        }
        for peer in session.helpers {
            if let Some((early_session, delta)) = self.early_deltas.remove(&(session.target, peer))
            {
                self.handle_delta(peer, early_session, &delta)?;
            }
        }
        Ok(())
    }

    fn handle_delta(
        &mut self,
        peer: u8,
        session: RepairSession,
        delta: &[u8],
    ) -> Result<(), SigningError> {
        let helper = self.repair_helpers.get_mut(&session.target);
        let Some(helper) = helper.filter(|helper| helper.session == session) else {
            self.early_deltas
                .insert((session.target, peer), (session, delta.to_vec().into()));
            return Ok(());
        };
        if let Some(sigma) = helper.handle_delta(peer, delta)? {
            let payload = Payload::RepairSigma(session, sigma, helper.public_key_package.clone());
            self.send(session.target, payload);
        }
        Ok(())
    }

    fn handle_sigma(
        &mut self,
        peer: u8,
        session: RepairSession,
        sigma: &[u8],
        public_key_package: &[u8],
    ) -> Result<(), SigningError> {
        if let (Some(repair), Registration::Present(key)) = (&mut self.repair, &self.registration)
            && repair.session == session
            && let Some(share) = repair.handle_sigma(peer, sigma, public_key_package, key)?
        {
            self.activate_share(share)?;
        }
        Ok(())
    }
}
