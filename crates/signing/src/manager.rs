//! Gets a worker its share of the group's registered key: from disk, by generation or by repair.
//!
//! Member 0 starts generation sessions while the ledger has no key. It stores its own share last,
//! after the four others have confirmed theirs, so any key that it has on disk is safe to register.
//! The ledger keeps the first registration; until a member knows it, the member keeps the shares
//! of its recent sessions.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
};

use bulwark_protocol::{GROUP_SIZE, ledger_api::GroupKey};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    KeyShare, SigningError,
    generation::{Generation, GenerationMessage},
    key_share::{decode_key_file, encode_key_file},
    list_peers,
    repair::{RepairHelper, RepairSession, RepairTarget},
};

const INITIATOR: u8 = 0;
const RETRY_INTERVAL_MS: u64 = 250;
/// A session that a restart has broken is replaced after this time.
const GENERATION_TIMEOUT_MS: u64 = 3000;
const MAX_STORED_SHARE_COUNT: usize = 16;

/// A message between two members of one group. It can hold secrets, so it needs a confidential link.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyMessage(Payload);

#[derive(Clone, Serialize, Deserialize)]
enum Payload {
    Generation(GenerationMessage),
    RepairRequest(RepairSession),
    RepairDelta(RepairSession, Vec<u8>),
    RepairSigma(RepairSession, Vec<u8>),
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
    stored_shares: Vec<KeyShare>,
    generation: Option<Generation>,
    generation_deadline_ms: u64,
    repair: Option<RepairTarget>,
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
            stored_shares: Vec::new(),
            generation: None,
            generation_deadline_ms: 0,
            repair: None,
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

    /// Returns this member's share of the registered key, once it has one.
    pub fn get_key_share(&self) -> Option<&KeyShare> {
        let Registration::Present(key) = &self.registration else {
            return None;
        };
        self.stored_shares
            .iter()
            .find(|share| share.get_group_key().public_key == key.public_key)
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<KeyAction> {
        self.actions.pop_front()
    }

    /// Takes the `key` of any `GroupRecord` from the ledger. Cheap to repeat.
    pub fn handle_registered_key(&mut self, key: Option<&GroupKey>) {
        match (&self.registration, key) {
            (Registration::Present(_), _) | (Registration::Absent, None) => return,
            (_, Some(key)) => {
                self.registration = Registration::Present(key.clone());
                self.generation = None;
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
        if now_ms < self.next_retry_ms || self.get_key_share().is_some() {
            return Ok(());
        }
        self.next_retry_ms = now_ms + RETRY_INTERVAL_MS;
        if let Registration::Present(_) = self.registration {
            self.start_repair(rng);
            return Ok(());
        }
        if self.member == INITIATOR && matches!(self.registration, Registration::Absent) {
            if let Some(share) = self.stored_shares.last() {
                self.actions
                    .push_back(KeyAction::Register(share.get_group_key().clone()));
                return Ok(());
            }
            if self.generation.is_none() || now_ms >= self.generation_deadline_ms {
                self.generation = Some(Generation::new(rng.random(), self.member, rng)?);
                self.generation_deadline_ms = now_ms + GENERATION_TIMEOUT_MS;
            }
        }
        self.actions.push_back(KeyAction::FetchKey);
        self.broadcast_generation()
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
            Payload::RepairSigma(session, sigma) if session.helpers.contains(&peer) => {
                self.handle_sigma(peer, session, &Zeroizing::new(sigma))
            }
            _ => Err(SigningError::InvalidMember(peer)),
        }
    }

    fn send(&mut self, peer: u8, payload: Payload) {
        self.actions
            .push_back(KeyAction::Send(peer, KeyMessage(payload)));
    }

    fn store_share(&mut self, share: KeyShare) -> Result<(), SigningError> {
        if self.stored_shares.len() == MAX_STORED_SHARE_COUNT {
            self.stored_shares.remove(0);
        }
        self.stored_shares.push(share);
        self.actions
            .push_back(KeyAction::Store(encode_key_file(&self.stored_shares)?));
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
        if let Registration::Present(_) = self.registration {
            return Ok(());
        }
        let is_current = |generation: &Generation| generation.session_id == message.session_id;
        let is_new_session = peer == INITIATOR && !self.generation.as_ref().is_some_and(is_current);
        if is_new_session {
            self.generation = Some(Generation::new(message.session_id, self.member, rng)?);
        }
        let Some(generation) = self
            .generation
            .as_mut()
            .filter(|generation| is_current(generation))
        else {
            return Ok(());
        };
        let has_changed = generation.handle_message(peer, message)?;
        let can_store = self.member != INITIATOR || generation.is_confirmed();
        if let Some(share) = generation.share.take_if(|_| can_store) {
            self.store_share(share)?;
            self.next_retry_ms = 0;
        }
        if is_new_session || has_changed {
            self.broadcast_generation()?;
        }
        Ok(())
    }

    fn start_repair(&mut self, rng: &mut impl CryptoRng) {
        let session = self
            .repair
            .insert(RepairTarget::new(self.member, rng))
            .session;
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
        let Some(share) = self.get_key_share().filter(|_| !has_joined) else {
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
            self.send(session.target, Payload::RepairSigma(session, sigma));
        }
        Ok(())
    }

    fn handle_sigma(
        &mut self,
        peer: u8,
        session: RepairSession,
        sigma: &[u8],
    ) -> Result<(), SigningError> {
        if let (Some(repair), Registration::Present(key)) = (&mut self.repair, &self.registration)
            && repair.session == session
            && let Some(share) = repair.handle_sigma(peer, sigma, key)?
        {
            self.repair = None;
            self.store_share(share)?;
        }
        Ok(())
    }
}
