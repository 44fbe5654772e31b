//! Copies budget records between the journals of two siblings.
//!
//! A request and its response each carry one page of the sender's log, from the receiver's cursor. A
//! receiver without a valid cursor first gets a scan of the sender's index. Records that change the
//! receiver's budgets are synced to its own log before a response reports the new cursor.
//!
//! The last page also has the records that the sender has yet to sync, so both journals sync a charge at the
//! same time. No cursor includes those. If the sender then loses one, the receiver has a charge whose contribution
//! never left, which the ledger refunds. No other charge may get the same ID or replace the same version, so a
//! start skips the sequence numbers that can have been sent, and a request with a retry awaits its own sync.

use std::collections::BTreeSet;

use bulwark_types::{ids::JobId, time::Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    budget::{BudgetRecord, Level, Losses},
    error::Result,
    journal::Journal,
    position::Cursor,
    record::Record,
    segment::Item,
};

/// A charge takes at most 250 bytes, so a page fits a message of 1 MiB.
const MAX_PAGE_CHARGE_COUNT: usize = 3000;
/// A message that leaves before its sender's sync is at most this far ahead of the synced sequence number.
pub const MAX_UNSYNCED_SEQUENCE_COUNT: u64 = 1 << 14;

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Page {
    /// `None` is the start of a scan.
    start: Option<Cursor>,
    end: Cursor,
    /// Whether `end` is the end of the sender's log, and `records` ends with all of its unsynced ones.
    is_last: bool,
    records: Vec<BudgetRecord>,
}

fn count_charges(record: &BudgetRecord) -> usize {
    match record {
        BudgetRecord::Bucket(_, bucket) => 1 + bucket.charges.len(),
        _ => 1,
    }
}

/// Identifies the charge of `record` and its version.
fn get_charge_version(record: &BudgetRecord) -> Option<(u64, u8, JobId, u32)> {
    let BudgetRecord::Charge { charge, .. } = record else {
        return None;
    };
    Some((
        charge.sequence,
        charge.origin,
        charge.job_id,
        charge.request_count,
    ))
}

/// A request or a response between two siblings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExchangeMessage {
    /// The sender's budget time, from which the receiver computes the age of each charge.
    time: Timestamp,
    sequence: u64,
    unconfirmed_sequence: u64,
    is_catching_up: bool,
    floor: Level,
    losses: Losses,
    /// How much of the receiver's journal the sender has.
    cursor: Option<Cursor>,
    /// Whether this is the response to a request with a last page, all of which the sender has on disk.
    has_whole_journal: bool,
    /// `None` until the sender knows the receiver's cursor.
    page: Option<Page>,
}

/// What [`Journal::finish_exchange`] must know of the request.
#[derive(Debug, Clone, Copy)]
pub struct PendingExchange {
    sibling_index: u8,
    sequence: u64,
    /// Whether the request may leave only once all that is staged is durable.
    pub must_await_sync: bool,
}

impl Journal {
    /// Extends `page` from its end. Returns false if that cursor is not one of this log.
    fn fill_page(&self, page: &mut Page) -> Result<bool> {
        let mut charge_count = 0;
        let (mut position, mut skipped_count) = match page.end {
            Cursor::Log(position, count) => (position, count),
            Cursor::Scan(position, after) => {
                for entry in self.storage.index.scan_entries(after) {
                    let (key, value) = entry?;
                    let record = BudgetRecord::from_entry(key.kind, key.bucket_key, &value);
                    charge_count += record.as_ref().map_or(1, count_charges);
                    page.records.extend(
                        record.filter(|record| record.is_live(self.clock.time, self.limits)),
                    );
                    if charge_count >= MAX_PAGE_CHARGE_COUNT {
                        page.end = Cursor::Scan(position, Some(key));
                        return Ok(true);
                    }
                }
                (position, 0)
            }
        };
        let mut open_segment = None;
        while position != self.storage.log.get_end() && charge_count < MAX_PAGE_CHARGE_COUNT {
            if open_segment.is_none() {
                open_segment = (self
                    .storage
                    .log
                    .open_segment(position.segment, position.offset)?)
                .filter(|segment| position.offset == 0 || segment.position == position);
            }
            let Some(segment) = &mut open_segment else {
                return Ok(false);
            };
            position = segment.position;
            let frame = match segment.read_item()? {
                Item::Frame(frame) => frame,
                Item::End => {
                    (position.segment, position.offset, open_segment) =
                        (position.segment + 1, 0, None);
                    continue;
                }
                Item::Damage | Item::Tail => return Ok(false),
            };
            let records = frame.records.into_iter().flat_map(|record| match record {
                Record::Budgets(records) => records,
                Record::Requests(..) | Record::State(_) | Record::Rollback => Vec::new(),
            });
            for (index, record) in records.enumerate().skip(std::mem::take(&mut skipped_count)) {
                if charge_count >= MAX_PAGE_CHARGE_COUNT {
                    page.end = Cursor::Log(position, index);
                    return Ok(true);
                }
                charge_count += count_charges(&record);
                page.records.push(record);
            }
            // Frames without charges count too, since reading them delays other requests.
            (position, charge_count) = (segment.position, charge_count + 1);
        }
        let unsynced_records = (self.syncing_frame.iter())
            .flat_map(|frame| &frame.budget_records)
            .chain(&self.staged_budget_records);
        charge_count += unsynced_records.clone().map(count_charges).sum::<usize>();
        page.end = Cursor::Log(position, 0);
        page.is_last = position == self.storage.log.get_end()
            && (charge_count <= MAX_PAGE_CHARGE_COUNT || unsynced_records.clone().next().is_none());
        if page.is_last {
            page.records.extend(unsynced_records.cloned());
        }
        Ok(true)
    }

    fn read_page(&mut self, mut start: Option<Cursor>) -> Result<Page> {
        loop {
            let mut page = Page {
                start,
                end: start.unwrap_or(Cursor::Scan(self.storage.log.get_end(), None)),
                is_last: false,
                records: Vec::new(),
            };
            // A new scan reads no segment, so it succeeds.
            if self.fill_page(&mut page)? {
                // Only a replay reads a level.
                (page.records).retain(|record| !matches!(record, BudgetRecord::Level(..)));
                return Ok(page);
            }
            start = None;
        }
    }

    fn build_message(&mut self, sibling_index: u8) -> Result<ExchangeMessage> {
        let page = (self.sibling_cursors.get(&sibling_index).copied())
            .map(|cursor| self.read_page(cursor))
            .transpose()?;
        // Concurrent exchanges each need a last page, but would repeat any other one in vain.
        if page.as_ref().is_some_and(|page| !page.is_last) {
            self.sibling_cursors.remove(&sibling_index);
        }
        Ok(ExchangeMessage {
            time: self.clock.time,
            sequence: self.sequence,
            unconfirmed_sequence: self.siblings.get_unconfirmed_sequence(),
            is_catching_up: self.state.pending_floor.is_some(),
            floor: self.state.floor,
            losses: self.state.losses.clone(),
            cursor: (self.state.siblings.get(&sibling_index)).and_then(|sibling| sibling.cursor),
            has_whole_journal: false,
            page,
        })
    }

    /// Returns whether this journal now has all that the sender had.
    fn apply_message(&mut self, sibling_index: u8, mut message: ExchangeMessage) -> Result<bool> {
        self.share_budgets(sibling_index + 1);
        // The message's delay makes its charges younger, never older.
        let offset_ms = self.clock.time.0.wrapping_sub(message.time.0) as i64;
        message.floor.shift_time(offset_ms);
        self.sequence = self.sequence.max(message.sequence);
        self.sibling_cursors.insert(sibling_index, message.cursor);
        (self.siblings).record_message(
            sibling_index,
            message.unconfirmed_sequence,
            message.is_catching_up,
        );
        self.has_state_changed |= (self.state.losses).merge_losses(
            message.losses,
            offset_ms,
            self.clock.time,
            self.limits,
        );
        self.has_state_changed |= !self.state.siblings.contains_key(&sibling_index);
        let sibling = self.state.siblings.entry(sibling_index).or_default();
        if sibling.floor.query_count != message.floor.query_count {
            (sibling.floor, self.has_state_changed) = (message.floor, true);
        }
        sibling.floor.time = sibling.floor.time.max(message.floor.time);
        let Some(page) = message.page else {
            return Ok(false);
        };
        let is_contiguous = (page.start)
            .is_none_or(|start| sibling.cursor.is_some_and(|cursor| cursor.includes(start)));
        if !is_contiguous {
            return Ok(false);
        }
        // The cursor is saved with the next frame. Until then, a crash only repeats records.
        if page.start.is_none()
            || sibling
                .cursor
                .is_none_or(|cursor| !cursor.includes(page.end))
        {
            (sibling.cursor, self.has_cursor_changed) = (Some(page.end), true);
        }
        for mut record in page.records {
            record.shift_time(offset_ms);
            self.get_budgets().apply_sibling_record(record)?;
        }
        Ok(page.is_last)
    }

    /// Returns a request for the sibling with `sibling_index`. Several exchanges can be in progress.
    pub fn start_exchange(
        &mut self,
        sibling_index: u8,
    ) -> Result<(ExchangeMessage, PendingExchange)> {
        let message = self.build_message(sibling_index)?;
        let pending = PendingExchange {
            sibling_index,
            sequence: message.sequence,
            must_await_sync: self.has_state_changed
                || self.has_staged_retry
                || (self.syncing_frame.as_ref()).is_some_and(|frame| frame.is_private)
                || self.sequence > self.synced_sequence + MAX_UNSYNCED_SEQUENCE_COUNT
                // The unsynced records may be too many for a page.
                || message.page.as_ref().is_none_or(|page| !page.is_last),
        };
        Ok((message, pending))
    }

    /// Applies a sibling's `request`. The response may leave once all that is staged is durable.
    pub fn answer_exchange(
        &mut self,
        sibling_index: u8,
        request: ExchangeMessage,
    ) -> Result<ExchangeMessage> {
        let records = request.page.iter().flat_map(|page| &page.records);
        let known_versions = BTreeSet::from_iter(records.filter_map(get_charge_version));
        let has_whole_journal = self.apply_message(sibling_index, request)?;
        let mut response = ExchangeMessage {
            has_whole_journal,
            ..self.build_message(sibling_index)?
        };
        // Otherwise this agent's next request would have no page, and its charges would wait for a second one.
        if let Some(page) = &mut response.page {
            self.sibling_cursors.insert(sibling_index, Some(page.end));
            page.records.retain(|record| {
                get_charge_version(record).is_none_or(|version| !known_versions.contains(&version))
            });
        }
        Ok(response)
    }

    /// Applies the `response`. Returns whether the exchange was complete; otherwise another one continues it.
    pub fn finish_exchange(
        &mut self,
        pending: PendingExchange,
        response: ExchangeMessage,
    ) -> Result<bool> {
        let is_delivered = response.has_whole_journal;
        let is_complete = self.apply_message(pending.sibling_index, response)? && is_delivered;
        if is_complete {
            (self.siblings).record_confirmation(
                pending.sibling_index,
                pending.sequence,
                self.sequence,
            );
            self.try_finish_catch_up();
        }
        Ok(is_complete)
    }
}
