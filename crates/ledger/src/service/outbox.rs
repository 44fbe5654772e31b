//! Reads, redeliveries, acknowledgements and the discarding of a bank's outbox.

use bulwark_messages::ledger_api::{
    CallbackId, CallbackPage, CallbackPoll, JobRecord, JobState, WebhookSetting,
};
use bulwark_types::ids::{AgentId, BankId};
use tokio::time::Instant;

use super::{Ledger, RequestError, compute_wait_deadline, history::limit_count};
use crate::{
    command::{Command, CommandResult},
    machine::Topic,
    state::JobKey,
    store::{EntryKey, TerminalEntry},
};

fn get_callback_id(entry: &TerminalEntry) -> CallbackId {
    CallbackId {
        sequence: entry.bank_sequence,
        enqueued_at: entry.appended_at,
    }
}

impl Ledger {
    pub(super) async fn poll_callbacks(
        &self,
        agent: AgentId,
        poll: CallbackPoll,
    ) -> Result<CallbackPage, RequestError> {
        let bank = agent.bank;
        let generation =
            (self.callback_cursors.lock().entry(agent).or_default()).register_poll(&poll);
        let deadline = compute_wait_deadline(poll.wait_ms);
        let max_count = limit_count(poll.max_count);
        let (epoch, mut covered, sequences) = loop {
            let subscription = {
                let mut core = self.shared.core.lock();
                let mut cursors = self.callback_cursors.lock();
                let cursor = cursors.entry(agent).or_default();
                let epoch = core.state.get_resumption_time();
                let end = (poll.sequences.end).min(core.state.get_bank_sequences(bank).end);
                let covered = cursor.get_start(&poll, generation).min(end)..end;
                let newest = core.state.list_callbacks(bank, covered.clone()).rev();
                let sequences = Vec::from_iter(newest.take(max_count));
                let is_new_epoch = poll.epoch.is_some_and(|known_epoch| known_epoch != epoch);
                if !sequences.is_empty() || is_new_epoch || Instant::now() >= deadline {
                    cursor.record_response(generation, end);
                    break (epoch, covered, sequences);
                }
                core.subscribe_topic(Topic::Callback(bank))
            };
            self.wait_for_event(subscription, deadline).await?;
        };
        if let Some(&oldest_sequence) = sequences.get(max_count - 1) {
            covered.start = oldest_sequence;
        }
        let keys = (sequences.iter().rev()).map(|&sequence| EntryKey::Bank(bank, sequence));
        let entries = self.read_entries(keys.collect()).await?;
        Ok(CallbackPage {
            epoch,
            sequences: covered,
            callbacks: (entries.iter())
                .map(|entry| (get_callback_id(entry), entry.record.clone()))
                .collect(),
        })
    }

    /// Returns whether the bank of `agent` has a webhook. An agent that has never reported may have one,
    /// so the outbox is discarded only when every agent is known to poll.
    pub(super) async fn handle_webhook_report(
        &self,
        agent: AgentId,
        setting: WebhookSetting,
    ) -> Result<bool, RequestError> {
        let AgentId {
            bank,
            index: agent_index,
        } = agent;
        let (mut webhooks, last_sequence) = {
            let state = &self.shared.core.lock().state;
            let last_sequence = state.list_callbacks(bank, 0..u64::MAX).next_back();
            (state.get_webhooks(bank), last_sequence)
        };
        let has_webhook = match setting {
            WebhookSetting::Present => true,
            WebhookSetting::Absent => webhooks.get(&agent_index) == Some(&true),
            WebhookSetting::Disabled => false,
        };
        if webhooks.insert(agent_index, has_webhook) != Some(has_webhook) {
            let command = Command::SetWebhook {
                bank,
                agent_index,
                has_webhook,
            };
            self.propose_command(command).await?;
        }
        let has_any_webhook = webhooks.values().any(|&has_webhook| has_webhook);
        let have_all_reported = ((self.get_view)().topology.list_bank_agents(bank))
            .all(|agent| webhooks.contains_key(&agent.index));
        if let Some(sequence) = last_sequence.filter(|_| have_all_reported && !has_any_webhook) {
            let end_sequence = sequence + 1;
            (self.propose_command(Command::DiscardCallbacks { bank, end_sequence })).await?;
        }
        Ok(has_any_webhook)
    }

    /// A live job is returned unchanged, since its callback is still to come.
    pub(super) async fn redeliver_callback(
        &self,
        key: JobKey,
    ) -> Result<Option<JobRecord>, RequestError> {
        let record = match self.read_job_by_public_id(key, 0).await? {
            Some(record) if !matches!(record.state, JobState::Queued | JobState::Leased) => record,
            record => return Ok(record),
        };
        let entry = self.shared.store.read_entry(EntryKey::Job(key)).await?;
        let Some(entry) = entry.filter(|entry| entry.record == record) else {
            return Ok(None);
        };
        let command = Command::RedeliverEntry {
            record: record.clone(),
            original_sequence: entry.bank_sequence,
        };
        Ok((self.propose_command(command).await? != CommandResult::Pruned).then_some(record))
    }

    /// Ignores a callback that a forced recovery lost, whose sequence number another may have now.
    pub(super) async fn acknowledge_callbacks(
        &self,
        bank: BankId,
        mut callbacks: Vec<CallbackId>,
    ) -> Result<(), RequestError> {
        // The read makes this leader's store hold every callback that an earlier leader returned.
        self.replica.wait_for_linearizable_read().await?;
        let retained = self.shared.core.lock().state.get_bank_sequences(bank);
        callbacks.retain(|callback| retained.contains(&callback.sequence));
        callbacks.sort_unstable();
        let keys = (callbacks.iter()).map(|callback| EntryKey::Bank(bank, callback.sequence));
        let sequences = (self.read_entries(keys.collect()).await?.iter())
            .filter(|entry| callbacks.binary_search(&get_callback_id(entry)).is_ok())
            .map(|entry| entry.bank_sequence)
            .collect();
        self.propose_command(Command::AcknowledgeCallbacks { bank, sequences })
            .await?;
        Ok(())
    }
}
