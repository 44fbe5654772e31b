//! Completes a member's seed table for the current topology, and encodes its tables for the disk.
//!
//! A member derives the master seeds of its own two sets, and asks its peers for the other four. Any
//! holder answers, so a new table needs all five members once, and a lost one any three others.
//! It compares each set with both other holders, in every boot, and announces no table that one disputes.

use std::{array, collections::BTreeMap, fmt};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bulwark_mpc::seeded_sharing::{OWN_SEED_COUNT, list_seed_indexes};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use super::{
    seed_table::{
        MasterSeed, SeedTable, SeedTables, compute_table_digest, list_bank_keys, shorten_digest,
    },
    share_keys::KeyContext,
};
use bulwark_types::{
    GROUP_SIZE,
    ids::{Digest, PublicKey, SeedTableId, WorkerId},
    keys::{AgreementKey, RootSecret},
    topology::Topology,
    wire,
};

/// The file is this byte, a nonce and the encrypted tables.
const FILE_VERSION: u8 = 1;

/// A message between two members of one group. It may be lost.
#[derive(Clone, Serialize, Deserialize)]
pub struct SeedMessage {
    table_id: SeedTableId,
    payload: Payload,
}

#[derive(Clone, Serialize, Deserialize)]
enum Payload {
    /// Asks for the master seeds of the set with this index.
    Request(u8),
    /// The index and the master seeds of one set, encrypted between the two members' sealing keys.
    Seeds(Vec<u8>),
}

impl fmt::Debug for SeedMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SeedMessage({})", self.table_id)
    }
}

/// The seed tables of one worker.
pub struct SeedExchange {
    worker: WorkerId,
    sealing_key: AgreementKey,
    file_key: Zeroizing<[u8; 32]>,
    pub(crate) tables: SeedTables,
    /// The table of the current topology, which is also in `tables` once it is complete.
    table: SeedTable,
    table_digest: Digest,
    /// By member. Empty if the topology does not list this worker's sealing key.
    member_keys: Vec<PublicKey>,
    /// The sets, each with a holder that has not sent the seeds in `table`, and whether it has sent others.
    unconfirmed_sets: BTreeMap<(u8, u8), bool>,
}

/// Returns the column of the set `seed_index` in the table of `member`, if it is in that set.
fn find_column(member: u8, seed_index: u8) -> Option<usize> {
    (list_seed_indexes(member.into()).iter()).position(|&index| index == usize::from(seed_index))
}

fn build_cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"))
}

/// Returns a random nonce, followed by the ciphertext of `value`.
fn encrypt_value(key: &[u8; 32], value: &impl Serialize, rng: &mut impl CryptoRng) -> Vec<u8> {
    let nonce: [u8; NONCE_LEN] = rng.random();
    let mut buffer = Vec::from(wire::encode(value));
    let tag = build_cipher(key)
        .seal_in_place_separate_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut buffer,
        )
        .expect("the seeds are shorter than AES-GCM's limit");
    [&nonce, &buffer[..], tag.as_ref()].concat()
}

fn decrypt_value<T: DeserializeOwned>(key: &[u8; 32], bytes: &[u8]) -> Option<T> {
    let (&nonce, ciphertext) = bytes.split_first_chunk()?;
    let mut buffer = Zeroizing::new(ciphertext.to_vec());
    let nonce = Nonce::assume_unique_for_key(nonce);
    let plaintext = build_cipher(key).open_in_place(nonce, Aad::empty(), &mut buffer);
    wire::decode(plaintext.ok()?).ok()
}

impl SeedExchange {
    /// Starts from `file`, the last result of [`Self::encode_file`]. A file that is damaged, or of
    /// another version or secret, counts as lost.
    pub fn new(
        worker: WorkerId,
        secret: &RootSecret,
        topology: &Topology,
        file: Option<&[u8]>,
    ) -> Self {
        let file_key = secret.derive_bytes("bulwark v4 seed file key", &wire::encode(&worker));
        let decode_file =
            |file: &[u8]| decrypt_value(&file_key, file.strip_prefix(&[FILE_VERSION])?);
        let mut exchange = Self {
            worker,
            sealing_key: secret.derive_agreement_key(),
            tables: SeedTables(file.and_then(decode_file).unwrap_or_default()),
            file_key,
            table: SeedTable::default(),
            table_digest: Digest::default(),
            member_keys: Vec::new(),
            unconfirmed_sets: BTreeMap::new(),
        };
        exchange.set_topology(topology);
        exchange
    }

    /// Starts the table of `topology`, unless it has the same keys as the previous one.
    pub fn set_topology(&mut self, topology: &Topology) {
        let (worker, sealing_key) = (self.worker, self.sealing_key.public_key);
        let table_digest = compute_table_digest(topology, worker.group);
        if std::mem::replace(&mut self.table_digest, table_digest) == table_digest {
            return;
        }
        let id = shorten_digest(&table_digest);
        let members = topology
            .groups
            .get(&worker.group)
            .map(|entry| &entry.members);
        self.member_keys =
            Vec::from_iter(members.into_iter().flatten().map(|entry| entry.sealing_key));
        self.table = self.tables.find_table(id).cloned().unwrap_or_default();
        self.unconfirmed_sets.clear();
        if self.member_keys.get(usize::from(worker.member)) != Some(&sealing_key) {
            self.member_keys.clear();
            return;
        }
        for &seed_index in &list_seed_indexes(worker.member.into())[OWN_SEED_COUNT..] {
            let seed_index = seed_index as u8;
            let holders = (0..GROUP_SIZE as u8).filter(|&member| {
                member != worker.member && find_column(member, seed_index).is_some()
            });
            (self.unconfirmed_sets).extend(holders.map(|member| ((seed_index, member), false)));
        }
        if self.table.id == id.0 {
            return;
        }
        self.table.id = id.0;
        self.table.columns = array::from_fn(|_| Vec::with_capacity(topology.banks.len()));
        for (bank, verifying_key) in list_bank_keys(topology) {
            let context = KeyContext {
                bank,
                verifying_key,
                worker,
                sealing_key,
            };
            // No input of a bank with an invalid key passes its MAC, so it needs no row.
            if let Some(keys) = context.agree_as_worker(&self.sealing_key) {
                self.table.banks.push(bank.0);
                for (index, column) in self.table.columns[..OWN_SEED_COUNT].iter_mut().enumerate() {
                    column.push(keys.derive_master_seed(&table_digest, index));
                }
            }
        }
    }

    /// Returns the complete tables.
    pub fn get_tables(&self) -> &SeedTables {
        &self.tables
    }

    /// Returns whether there is a complete table of any topology.
    pub fn has_any_table(&self) -> bool {
        !self.tables.0.is_empty()
    }

    /// Returns whether the current topology's table is complete.
    pub fn has_current_table(&self) -> bool {
        self.tables.find_table(SeedTableId(self.table.id)).is_some()
    }

    /// Returns whether a holder's seeds differ from this member's. Either can be wrong.
    pub fn is_table_disputed(&self) -> bool {
        self.unconfirmed_sets
            .values()
            .any(|&is_disputed| is_disputed)
    }

    /// Returns the ID of the current topology's table, if it is complete and not disputed.
    pub fn get_table_id(&self) -> Option<SeedTableId> {
        (self.has_current_table() && !self.is_table_disputed())
            .then_some(SeedTableId(self.table.id))
    }

    /// Returns a request to each holder that has not confirmed a set. Repeat them until there are none.
    pub fn list_requests(&self) -> Vec<(u8, SeedMessage)> {
        (self.unconfirmed_sets.keys())
            .map(|&(seed_index, member)| (member, self.wrap_payload(Payload::Request(seed_index))))
            .collect()
    }

    /// Handles a message that the transport has authenticated as that of member `peer`, and returns
    /// the response. If it changes [`Self::has_current_table`], store the file before announcing the table.
    pub fn handle_message(
        &mut self,
        peer: u8,
        message: SeedMessage,
        rng: &mut impl CryptoRng,
    ) -> Option<SeedMessage> {
        if message.table_id.0 != self.table.id {
            return None;
        }
        let find_common_column = |seed_index| {
            find_column(peer, seed_index).and(find_column(self.worker.member, seed_index))
        };
        match message.payload {
            Payload::Request(seed_index) => {
                let seeds = Some(&self.table.columns[find_common_column(seed_index)?])
                    .filter(|seeds| !seeds.is_empty())?;
                let key = self.derive_peer_key(peer)?;
                let ciphertext = encrypt_value(&key, &(seed_index, seeds), rng);
                Some(self.wrap_payload(Payload::Seeds(ciphertext)))
            }
            Payload::Seeds(ciphertext) => {
                let (seed_index, seeds): (u8, Vec<MasterSeed>) =
                    decrypt_value(&*self.derive_peer_key(peer)?, &ciphertext)?;
                let seeds = Zeroizing::new(seeds);
                let column = &mut self.table.columns[find_common_column(seed_index)?];
                if column.is_empty() && seeds.len() == self.table.banks.len() {
                    column.extend_from_slice(&seeds);
                }
                if *column == *seeds {
                    self.unconfirmed_sets.remove(&(seed_index, peer));
                } else if let Some(is_disputed) = self.unconfirmed_sets.get_mut(&(seed_index, peer))
                {
                    *is_disputed = true;
                }
                if self.table.is_complete() && !self.has_current_table() {
                    self.tables.insert_table(self.table.clone());
                }
                None
            }
        }
    }

    /// Returns the complete tables, encrypted under the root secret.
    pub fn encode_file(&self, rng: &mut impl CryptoRng) -> Vec<u8> {
        [
            vec![FILE_VERSION],
            encrypt_value(&self.file_key, &self.tables.0, rng),
        ]
        .concat()
    }

    fn wrap_payload(&self, payload: Payload) -> SeedMessage {
        let table_id = SeedTableId(self.table.id);
        SeedMessage { table_id, payload }
    }

    /// The key is that of the table's own `peer`, whichever process the transport takes for it.
    fn derive_peer_key(&self, peer: u8) -> Option<Zeroizing<[u8; 32]>> {
        let secret =
            (self.sealing_key).agree_on_secret(self.member_keys.get(usize::from(peer))?)?;
        let material = Zeroizing::new([*secret, self.table_digest.0]);
        let key = blake3::derive_key("bulwark v4 seed exchange key", material.as_flattened());
        Some(Zeroizing::new(key))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::{TestCluster, deliver_seed_requests};
    use bulwark_types::ids::{GroupId, NodeId};

    #[test]
    fn repair_accepts_no_wrong_master_seed_from_one_member() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut cluster = TestCluster::new(6, 1, rng);
        let mut exchanges = cluster.exchange_seeds(GroupId(0), rng);
        let (worker, expected) = (exchanges[0].worker, exchanges[0].table.columns.clone());
        let mut repair_table = |exchanges: &mut [SeedExchange; GROUP_SIZE]| {
            let secret = &cluster.secrets[&NodeId::Worker(worker)];
            exchanges[0] = SeedExchange::new(worker, secret, &cluster.topology, None);
            deliver_seed_requests(exchanges, &[0, 1, 2, 3, 4], rng);
            (exchanges[0].get_table_id()).map(|_| exchanges[0].table.columns == expected)
        };
        assert_eq!(repair_table(&mut exchanges), Some(true));
        for column in &mut exchanges[1].table.columns {
            column[0][0] ^= 1;
        }
        assert!(
            repair_table(&mut exchanges) != Some(false),
            "the repaired table has a wrong master seed"
        );
    }

    /// See `journal/bugs/repaired-seed-unbound.md`.
    #[test]
    #[should_panic(expected = "LEAK24: the repaired table has a wrong master seed")]
    fn repair_accepts_no_wrong_master_seed_while_the_third_holder_is_down() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut cluster = TestCluster::new(6, 1, rng);
        let mut exchanges = cluster.exchange_seeds(GroupId(0), rng);
        let (worker, expected) = (exchanges[0].worker, exchanges[0].table.columns.clone());
        let seed_index = list_seed_indexes(0)[OWN_SEED_COUNT] as u8;
        let holders = (1..GROUP_SIZE as u8)
            .filter_map(|member| Some((member, find_column(member, seed_index)?)));
        let [(dishonest_member, column), (dead_member, _)] = Vec::from_iter(holders)[..] else {
            panic!("a set has three holders");
        };
        exchanges[usize::from(dishonest_member)].table.columns[column][0][0] ^= 1;
        let secret = &cluster.secrets[&NodeId::Worker(worker)];
        exchanges[0] = SeedExchange::new(worker, secret, &cluster.topology, None);
        let live_members =
            Vec::from_iter((0..GROUP_SIZE as u8).filter(|&member| member != dead_member));
        deliver_seed_requests(&mut exchanges, &live_members, rng);
        assert!(
            exchanges[0].get_table_id().is_none() || exchanges[0].table.columns == expected,
            "LEAK24: the repaired table has a wrong master seed"
        );
    }
}
