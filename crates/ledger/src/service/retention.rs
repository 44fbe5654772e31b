//! Ends the retention of terminal entries, and frees their disk space.
//!
//! Each bank's entries are *pruned* in its own order. The store deletes only a prefix of the shard's
//! sequence, so entries that an undelivered callback retains are moved to its end.

use std::ops::Range;

use bulwark_types::{ids::BankId, record::MemberRole, time::Timestamp};
use tokio::time::Instant;

use super::{Ledger, RequestError};
use crate::{command::Command, store::EntryKey};

/// An entry has at most 2 kB, so a batch fits in one command.
pub(super) const BATCH_ENTRY_COUNT: usize = 512;

impl Ledger {
    /// Prunes the entries that are older than `retention_ms`. A member's are kept from its oldest undelivered callback on.
    pub(super) async fn prune_banks(&self, retention_ms: u64) -> Result<(), RequestError> {
        let banks = Vec::from_iter(self.shared.core.lock().state.list_bank_histories());
        let (mut first_bank_sequences, mut expirations) = (Vec::new(), Vec::new());
        for (bank, base) in banks {
            let (mut sequences, awaited_sequence, times) = {
                let state = &self.shared.core.lock().state;
                (
                    state.get_history_sequences(bank, base),
                    state.get_first_awaited_sequence(bank, base),
                    state.get_retention_times(base, retention_ms),
                )
            };
            // A removed bank's callbacks are discarded with the shard's own entries, and its imports go afterwards.
            if base > 0
                || *self.get_record().get_role(bank) != MemberRole::Inactive
                || (self.get_view)().topology.banks.contains_key(&bank)
            {
                sequences.end = awaited_sequence.unwrap_or(sequences.end);
            }
            let (end_sequence, expired_sequences) = self
                .find_first_retained(bank, sequences.clone(), times)
                .await?;
            if !expired_sequences.is_empty() {
                expirations.push(Command::ExpireEntries {
                    bank,
                    sequences: expired_sequences,
                });
            }
            if awaited_sequence.is_some_and(|sequence| sequence < end_sequence) {
                (self.propose_command(Command::DiscardCallbacks { bank, end_sequence })).await?;
            }
            if end_sequence > sequences.start {
                first_bank_sequences.push((bank, end_sequence));
            }
        }
        // Its `limit` tells contributors that an absent job may have existed, so it comes first.
        if !first_bank_sequences.is_empty() || !expirations.is_empty() {
            let limit = self.shared.core.lock().state.get_prune_limit(retention_ms);
            let command = Command::Prune {
                first_sequence: 0,
                first_bank_sequences,
                limit,
            };
            self.propose_command(command).await?;
        }
        for command in expirations {
            self.propose_command(command).await?;
        }
        Ok(())
    }

    /// Returns the first of the `sequences` of `bank` whose entry is from `limit` on, or whose deadline has
    /// not passed at `now`. Until its deadline, a pruned job's contributions could be submitted and evaluated again.
    /// Also returns the later ones that are past both, and still readable.
    async fn find_first_retained(
        &self,
        bank: BankId,
        sequences: Range<u64>,
        (limit, now): (Timestamp, Timestamp),
    ) -> Result<(u64, Vec<u64>), RequestError> {
        let build_key = |sequence| EntryKey::Bank(bank, sequence);
        let earliest_admission = now.subtract_ms(self.shared.core.lock().state.max_timeout_ms);
        let end = self
            .find_first_since(sequences.clone(), build_key, limit)
            .await?;
        if limit <= earliest_admission {
            return Ok((end, Vec::new()));
        }
        let start = self
            .find_first_since(sequences.start..end, build_key, earliest_admission)
            .await?;
        let (mut first_retained, mut expired_sequences) = (end, Vec::new());
        for batch_start in (start..end).step_by(BATCH_ENTRY_COUNT) {
            let keys = (batch_start..end).take(BATCH_ENTRY_COUNT).map(build_key);
            let entries = self.read_entries(keys.collect()).await?;
            let state = &self.shared.core.lock().state;
            for entry in entries {
                if entry.record.header.deadline >= now {
                    first_retained = first_retained.min(entry.bank_sequence);
                } else if entry.bank_sequence > first_retained && !state.is_withdrawn(&entry) {
                    expired_sequences.push(entry.bank_sequence);
                }
            }
        }
        Ok((first_retained, expired_sequences))
    }

    /// Removes pruned entries from the start of the sequence, until `deadline`. It moves retained
    /// entries from before `limit` only if that frees at least as many.
    pub(super) async fn reclaim_entries(
        &self,
        limit: Timestamp,
        deadline: Instant,
    ) -> Result<(), RequestError> {
        let mut pruned_count = self.shared.core.lock().state.count_pruned_entries();
        let can_move = pruned_count > 0 && self.count_overdue_entries(limit).await? <= pruned_count;
        while pruned_count > 0 && Instant::now() < deadline {
            let keys = self
                .get_retained_sequences()
                .take(BATCH_ENTRY_COUNT)
                .map(EntryKey::Sequence);
            let (mut entries, mut end_sequence) = (Vec::new(), None);
            for entry in self.read_entries(keys.collect()).await? {
                if self.shared.core.lock().state.is_pruned(&entry) {
                    pruned_count = pruned_count.saturating_sub(1);
                } else if can_move && pruned_count > 0 && entry.appended_at < limit {
                    entries.push(entry.clone());
                } else {
                    break;
                }
                end_sequence = Some(entry.sequence + 1);
            }
            let Some(first_sequence) = end_sequence else {
                break;
            };
            let command = match entries.is_empty() {
                true => Command::Prune {
                    first_sequence,
                    first_bank_sequences: Vec::new(),
                    limit,
                },
                false => Command::MoveEntries {
                    first_sequence,
                    entries,
                },
            };
            self.propose_command(command).await?;
        }
        Ok(())
    }

    /// Returns the number of entries from before `limit` that undelivered callbacks retain.
    async fn count_overdue_entries(&self, limit: Timestamp) -> Result<u64, RequestError> {
        let banks = Vec::from_iter(self.shared.core.lock().state.list_bank_histories());
        let mut entry_count = 0;
        for (bank, base) in banks {
            let sequences = (self.shared.core.lock().state).get_history_sequences(bank, base);
            let build_key = |sequence| EntryKey::Bank(bank, sequence);
            entry_count += self
                .find_first_since(sequences.clone(), build_key, limit)
                .await?
                - sequences.start;
        }
        Ok(entry_count)
    }
}
