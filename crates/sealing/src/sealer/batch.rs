//! Seals one bank's positions or applications for all rows of a batch's header.

use bulwark_mpc::{SecretBuffer, batch_proof::VALUE_COUNT, seeded_sharing::Seed};
use bulwark_programs::loan::{self, APPLICATION_PROOF_COUNT};
use bulwark_types::{
    batch::{ApplicationFacts, BatchHeader, HashedInput, InputKind, MAX_ROW_COUNT, VerdictNonce},
    ids::SeedTableId,
    keys::RootSecret,
    topology::Topology,
};
use rand::{CryptoRng, Rng};

use super::{SealError, Sealer};
use crate::{
    batch_input::{InputWriter, REFUSED_ENTRY, Shape},
    envelope::Binding,
    request_cipher::RequestSecrets,
    row_application::{RowSharing, SECTION_LENGTH, append_section},
};

impl Sealer {
    /// Seals `[balance, variable_rate_balance, monthly_payment]` for each row of `header`, or `None` for a
    /// row in which the input must not count. A position out of range fails its own row. Neither the
    /// length nor the time depends on an amount.
    ///
    /// `table_id` is the seed table that the group has reported. Unless this bank has derived the same
    /// one, the input carries the group's seeds. A wrong ID can fail the rows, and reveals nothing.
    pub fn seal_positions(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        table_id: Option<SeedTableId>,
        positions: &[Option<[u64; VALUE_COUNT]>],
        rng: &mut impl CryptoRng,
    ) -> Result<HashedInput, SealError> {
        let kind = InputKind::Positions;
        let writer = self.start_input(topology, header, table_id, kind, positions, rng)?;
        Ok(writer.seal_positions(positions))
    }

    /// Seals the application of each row of `header` with a new verdict mask, both shared with keys that
    /// derive from the bank's `secret`. Returns the facts of each row that is not `None`. `table_id` is
    /// as for [`Self::seal_positions`].
    pub fn seal_applications(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        table_id: Option<SeedTableId>,
        requests: &[Option<RequestSecrets>],
        secret: &RootSecret,
        rng: &mut impl CryptoRng,
    ) -> Result<(HashedInput, Vec<ApplicationFacts>), SealError> {
        let kind = InputKind::Applications;
        let writer = self.start_input(topology, header, table_id, kind, requests, rng)?;
        let mut entries = SecretBuffer::new(requests.len());
        for (entries, request) in entries.iter_mut().zip(requests) {
            *entries = match request {
                Some(request) => loan::list_proven_values(request.application.list_amounts()),
                None => [REFUSED_ENTRY; APPLICATION_PROOF_COUNT],
            };
        }
        let (member_keys, mut facts) = (writer.member_keys, Vec::new());
        let input = writer.seal_entries(entries.as_flattened(), |input, context| {
            for (row, request) in header.rows.iter().zip(requests) {
                let Some(request) = request else {
                    input.extend_from_slice(&[0; SECTION_LENGTH]);
                    continue;
                };
                let (secret, verdict_nonce) =
                    (secret.get_row_secret(row), VerdictNonce(rng.random()));
                let verdict_key = secret.derive_verdict_key(verdict_nonce);
                let request_key = secret.derive_request_key();
                let sharing = RowSharing {
                    verdict_nonce,
                    options_commitment: request_key.commit_to_options(&request.options),
                    amounts: &request_key.share_application(&request.application, header.group),
                    mask: &verdict_key.derive_mask(header.group, row.attempt).sharing,
                };
                facts.push(append_section(input, &sharing, member_keys, context, rng));
            }
        });
        Ok((input, facts))
    }

    /// Returns the writer of an input that refuses the rows whose `values` are `None`.
    pub(crate) fn start_input<T>(
        &mut self,
        topology: &Topology,
        header: &BatchHeader,
        table_id: Option<SeedTableId>,
        kind: InputKind,
        values: &[Option<T>],
        rng: &mut impl CryptoRng,
    ) -> Result<InputWriter<'_>, SealError> {
        let row_count = header.rows.len();
        if values.len() != row_count || !(1..=MAX_ROW_COUNT).contains(&row_count) {
            return Err(SealError::InvalidRowCount);
        }
        let keys = self.prepare_group(topology, header.id.shard, header.group, table_id)?;
        Ok(InputWriter {
            shape: Shape { kind, row_count },
            binding: Binding::for_batch(&header.compute_digest(), kind),
            member_keys: &keys.share_keys,
            source: keys.select_source(table_id, &|_, seed: Seed| seed),
            // A header repeats after a restore and at a second agent, so it cannot replace the nonce.
            nonce: rng.random(),
            refused_rows: (0..row_count)
                .filter(|&index| values[index].is_none())
                .collect(),
        })
    }
}
