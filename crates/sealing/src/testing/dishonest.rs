//! Inputs that only a dishonest bank seals. All have valid MACs.

use bulwark_mpc::seeded_sharing::Seed;
use bulwark_programs::loan::{self, APPLICATION_AMOUNT_COUNT};
use bulwark_types::{
    application::Application,
    batch::{ApplicationFacts, BatchHeader, HashedInput, InputKind, VerdictNonce},
    ids::Digest,
    keys::RootSecret,
    salted_shares::SaltedSharing,
    topology::Topology,
};
use rand::{CryptoRng, Rng};

use crate::{
    SealError, Sealer, VALUE_COUNT,
    batch_input::{InputWriter, build_tail, hash_digits},
    row_application::{RowSharing, append_section},
    seed_prefix::SeedSource,
};

/// A change to the first row of an input of applications, whose range proof stays valid.
#[derive(Clone, Copy)]
pub enum SectionChange<'a> {
    /// Changes the shares of the amounts and of the mask, before their digests are computed.
    Shares(&'a dyn Fn(&mut SaltedSharing<APPLICATION_AMOUNT_COUNT>, &mut SaltedSharing<1>)),
    /// Changes the finished section.
    Bytes(&'a dyn Fn(&mut [u8])),
}

impl Sealer {
    /// Seals positions with records, which give each member `deal_seed(member, seed)` for each seed
    /// that is not its own.
    pub fn seal_positions_with_seeds(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        positions: &[Option<[u64; VALUE_COUNT]>],
        rng: &mut impl CryptoRng,
        deal_seed: impl Fn(usize, Seed) -> Seed,
    ) -> Result<HashedInput, SealError> {
        let writer = InputWriter {
            source: SeedSource::Records(&deal_seed),
            ..self.start_input(topology, header, None, InputKind::Positions, positions, rng)?
        };
        Ok(writer.seal_positions(positions))
    }

    /// Seals `application` for every row of `header`, with `change`.
    pub fn seal_changed_applications(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        application: &Application,
        secret: &RootSecret,
        change: SectionChange,
        rng: &mut impl CryptoRng,
    ) -> Result<(HashedInput, Vec<ApplicationFacts>), SealError> {
        let rows = vec![Some(()); header.rows.len()];
        let writer =
            self.start_input(topology, header, None, InputKind::Applications, &rows, rng)?;
        let entries = loan::list_proven_values(application.list_amounts()).repeat(rows.len());
        let (member_keys, mut facts) = (writer.member_keys, Vec::new());
        let input = writer.seal_entries(&entries, |input, context| {
            for (index, row) in header.rows.iter().enumerate() {
                let (secret, verdict_nonce) =
                    (secret.get_row_secret(row), VerdictNonce(rng.random()));
                let amounts = &mut secret
                    .derive_request_key()
                    .share_application(application, header.group);
                let mask = &mut secret
                    .derive_verdict_key(verdict_nonce)
                    .derive_mask(header.group, row.attempt)
                    .sharing;
                if let (0, SectionChange::Shares(change_shares)) = (index, change) {
                    change_shares(amounts, mask);
                }
                let (start, sharing) = (
                    input.len(),
                    RowSharing {
                        verdict_nonce,
                        options_commitment: Digest::default(),
                        amounts,
                        mask,
                    },
                );
                facts.push(append_section(input, &sharing, member_keys, context, rng));
                if let (0, SectionChange::Bytes(change_bytes)) = (index, change) {
                    change_bytes(&mut input[start..]);
                }
            }
        });
        Ok((input, facts))
    }

    /// Returns `input`, which may be altered, with this bank's MACs for `header`.
    pub fn replace_macs(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        kind: InputKind,
        input: &HashedInput,
        rng: &mut impl CryptoRng,
    ) -> Result<HashedInput, SealError> {
        let rows = vec![Some(()); header.rows.len()];
        let writer = self.start_input(topology, header, None, kind, &rows, rng)?;
        let (head, _, tail) = input.split_parts();
        Ok(HashedInput::append_tail(head.to_vec(), |head_digest| {
            let coefficients = &tail[..bulwark_mpc::batch_proof::COEFFICIENTS_LENGTH];
            build_tail(
                writer.member_keys,
                &hash_digits(&writer.binding, head_digest),
                coefficients,
            )
        }))
    }
}
