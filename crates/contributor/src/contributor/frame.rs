//! Answers the leader's request for the bank's positions in some rows of a batch.
//!
//! Each row has its own result, and all share one version of the book. The voted input has a position
//! for exactly the rows that the vote does not list as failed.

use std::time::Duration;

use bulwark_journal::{BucketKey, BudgetKeys, JobRequest, Query, Row};
use bulwark_messages::{
    batch_api::{PositionRequest, RowFailure, Vote},
    ledger_api::HistoryBounds,
};
use bulwark_sealing::{
    BorrowerCipher, BorrowerPlaintext, DecryptError, SealError, Sealer, VALUE_COUNT,
};
use bulwark_types::{
    MAX_ATTEMPT_COUNT, MAX_CONTRIBUTOR_COUNT,
    applicants::MAX_APPLICANT_COUNT,
    batch::{BatchRow, MAX_ROW_COUNT, RowSet, WrappedKey},
    book::BookClaim,
    borrower_id::{BorrowerId, IdReading, PositionQuery},
    ids::{BankId, Digest},
    policy::PositionGrid,
    subject::{BorrowerSalt, SealedRetryDelay},
    time::Timestamp,
    topology::Topology,
};
use futures::future::join_all;
use itertools::izip;
use rand::Rng;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use zeroize::Zeroizing;

use super::{
    Contributor,
    charging::{Decision, RowRequest},
};
use crate::{
    borrower_hasher::BorrowerHasher,
    host::{GroupReaders, Host},
    refusal::{Refusal, group_failures},
    timing::MAX_TIME_TO_DEADLINE_MS,
};

/// Whose position a valid row asks for, and how precisely.
struct Subject {
    applicants: Vec<BorrowerId>,
    grid: Option<PositionGrid>,
}

struct CheckedRow {
    /// One for each ID, and one for a row without a readable ID.
    journal_rows: Vec<Row>,
    budget_keys: Vec<BucketKey>,
    /// Seals the retry delay, which an exhausted budget has even if `subject` has another refusal.
    salt: Option<BorrowerSalt>,
    subject: Result<Subject, Refusal>,
}

/// What is sealed, unless the budget refuses it.
#[derive(Default)]
struct FramePositions {
    readers: GroupReaders,
    /// For each row. `None` unless it has been looked up.
    amounts: Zeroizing<Vec<Option<[u64; VALUE_COUNT]>>>,
    book_claim: Option<BookClaim>,
    hold_epoch: u64,
}

impl FramePositions {
    fn has_row(&self, index: usize) -> bool {
        self.amounts.get(index).is_some_and(Option::is_some)
    }

    fn has_rows(&self, rows: RowSet) -> bool {
        rows.iter().all(|index| self.has_row(index))
    }
}

/// Applies `refusal` to those of `rows` that have no earlier one.
fn refuse_rows<'a>(rows: impl IntoIterator<Item = &'a mut CheckedRow>, refusal: &Refusal) {
    for row in rows.into_iter().filter(|row| row.subject.is_ok()) {
        row.subject = Err(refusal.clone());
    }
}

/// Logs a lower bound on the time from the formation of the batch of `request` to `step`.
fn log_step(host: &impl Host, request: &PositionRequest, step: &str) {
    let id = request.header.id;
    tracing::debug!(
        target: "contribution_timeline",
        shard = id.shard.0,
        sequence = id.sequence,
        age = (host.get_ledger_time(id.shard)).map(|time| time.get_ms_since(request.ledger_time)),
        "{step}"
    );
}

fn select_contributed_rows(decisions: &[Decision]) -> RowSet {
    (0..decisions.len())
        .filter(|&index| decisions[index] == Decision::Contributed)
        .collect()
}

impl Contributor {
    /// Checks the public fields of `row`. `time` is a lower bound on ledger time.
    fn check_row(
        &self,
        topology: &Topology,
        request: &PositionRequest,
        row: &BatchRow,
        time: Timestamp,
    ) -> Result<(), Refusal> {
        let asked_banks = request.header.get_asked_banks(row);
        let cause = if asked_banks.len() > MAX_CONTRIBUTOR_COUNT
            || !asked_banks.is_sorted_by(|a, b| a < b)
        {
            "the contributors are too many, repeated or not in ascending order"
        } else if asked_banks.binary_search(&self.bank).is_err() {
            "the bank is not one of the job's contributors"
        } else if row.named_contributors.is_some() && topology.settings.requires_consortium_wide() {
            "the job names its contributors, and the topology has require_consortium_wide"
        } else if topology.get_job_shard(row.job_id) != request.header.id.shard {
            // The job's own shard would prove the contribution unused.
            "the job belongs to another shard than the batch"
        } else if usize::from(row.attempt) >= MAX_ATTEMPT_COUNT {
            "the job has too many attempts"
        } else if row.deadline > time.add_ms(MAX_TIME_TO_DEADLINE_MS) {
            "the deadline is beyond the longest timeout"
        } else {
            return Ok(());
        };
        Err(Refusal::InvalidRequest(cause))
    }

    /// Returns the budget of each applicant. A bank can read its own book without probing, so it pays none.
    fn list_budget_keys(
        &self,
        hasher: &BorrowerHasher,
        submitter: BankId,
        subject: &Subject,
    ) -> Vec<BudgetKeys> {
        let applicants = subject.applicants.iter().filter(|_| submitter != self.bank);
        // A known co-borrower's amounts would shift the other's position against the grid.
        let is_on_grid = subject.grid.is_some() && subject.applicants.len() == 1;
        let derive_keys = |id| {
            let keys = hasher.derive_budget_keys(
                submitter,
                id,
                self.former_format.as_ref(),
                self.first_format.as_ref(),
            );
            match is_on_grid {
                true => keys.select_grid_budget(self.grid_multiplier),
                false => keys,
            }
        };
        applicants.map(derive_keys).collect()
    }

    /// Decrypts each row's applicants, and makes the checks that need no I/O.
    fn check_rows(
        &self,
        host: &impl Host,
        request: &PositionRequest,
        keys: &[WrappedKey],
    ) -> Vec<CheckedRow> {
        let (header, topology, secret) = (&request.header, host.get_topology(), host.get_secret());
        let mut cipher =
            (self.cipher).lock_keys(&secret, || BorrowerCipher::new(self.bank, &secret));
        let plaintexts = Vec::from_iter(izip!(&header.rows, &request.borrowers, keys).map(
            |(row, borrower, key)| cipher.decrypt_with_salt(&topology, header, row, borrower, key),
        ));
        drop(cipher);
        let hasher = BorrowerHasher::new(&secret, &topology.settings);
        let policy_results = Vec::from_iter(
            header
                .policies
                .iter()
                .map(|policy| host.check_policy(policy)),
        );
        // A request that has waited out a pause of this agent must not use up the budget.
        let time =
            (host.get_ledger_time(header.id.shard).unwrap_or_default()).max(request.ledger_time);
        let parse_subject =
            |row: &BatchRow, plaintext: &Result<BorrowerPlaintext, DecryptError>| {
                self.check_row(&topology, request, row, time)?;
                let BorrowerPlaintext { reading, ids, .. } =
                    plaintext.as_ref().map_err(|&error| error)?;
                let grid = (policy_results.get(usize::from(row.policy_index)).cloned())
                    .ok_or(Refusal::InvalidRequest("policy_index is out of range"))??;
                let subject = Subject {
                    applicants: topology.settings.parse_applicants(ids)?,
                    grid,
                };
                if !reading.agrees_with(IdReading::new(&subject.applicants)) {
                    return Err(Refusal::InvalidRequest(
                        "its borrower_id_schemes differ from the submitter's, and can read the ID as another borrower's",
                    ));
                }
                (time <= row.deadline)
                    .then_some(subject)
                    .ok_or(Refusal::DeadlinePassed)
            };
        let unreadable_ids = [String::new()];
        let check_row = |(row, plaintext)| {
            let subject = parse_subject(row, plaintext);
            let job_request = JobRequest {
                job_id: row.get_submission_id(),
                request_tag: row.request_digest.into(),
                deadline: row.deadline,
                attempt: row.attempt,
                recovery_id: header.id.recovery_id,
                since: request.ledger_time,
                history: HistoryBounds {
                    complete_since: request.history_complete_since,
                    retention_ms: request.retention_ms,
                },
            };
            let mut queries = (subject.iter())
                .flat_map(|subject| self.list_budget_keys(&hasher, row.submitter, subject))
                .map(|keys| Query {
                    keys,
                    request: job_request,
                });
            let ids = plaintext
                .as_ref()
                .map_or(&unreadable_ids[..], |plaintext| &plaintext.ids);
            let policy = header.get_policy(row);
            let journal_rows = Vec::from_iter(ids.iter().take(MAX_APPLICANT_COUNT).map(|id| Row {
                policy_digest: policy.map(|policy| policy.digest).unwrap_or_default(),
                audit: hasher.build_audit_row(row.submitter, row.job_id, id),
                query: queries.next(),
            }));
            drop(queries);
            let queries = journal_rows.iter().flat_map(|row| &row.query);
            CheckedRow {
                budget_keys: queries.map(|query| query.keys.key).collect(),
                salt: plaintext.iter().map(|text| text.salt.clone()).next(),
                journal_rows,
                subject,
            }
        };
        header.rows.iter().zip(&plaintexts).map(check_row).collect()
    }

    /// Makes the checks that need I/O, and reads the positions of the `rows` without a refusal, apart from
    /// those of refused budgets. An error concerns them all.
    async fn read_positions(
        &self,
        host: &impl Host,
        request: &PositionRequest,
        rows: &mut [CheckedRow],
        storage_time: &mut Duration,
    ) -> Result<FramePositions, Refusal> {
        let (header, shard) = (&request.header, request.header.id.shard);
        if rows.iter().all(|row| row.subject.is_err()) {
            return Ok(FramePositions::default());
        }
        if let Err(refusal) = host.wait_for_verified_secret(shard).await {
            // The keys of the budgets derive from that secret.
            (rows.iter_mut().flat_map(|row| &mut row.journal_rows))
                .for_each(|row| row.query = None);
            return Err(refusal);
        }
        // Its heartbeats let any check omit an isolated bank, so none may get its contribution.
        if host.is_isolated() {
            let omissible_rows = rows
                .iter_mut()
                .zip(&header.rows)
                .filter_map(|(checked, row)| {
                    (row.named_contributors.is_none() && row.submitter != self.bank)
                        .then_some(checked)
                });
            refuse_rows(omissible_rows, &Refusal::Isolated);
        }
        let readers = host.find_group_readers(header).await?;
        if (host.get_topology().groups.get(&header.group)).is_none_or(|entry| entry.shard != shard)
        {
            return Err(SealError::UnknownGroup(header.group).into());
        }
        let selected_rows = (0..rows.len())
            .filter(|&index| !self.refused_budgets.contains_any(&rows[index].budget_keys));
        (self.look_up_rows(
            host,
            request,
            rows,
            selected_rows.collect(),
            readers,
            storage_time,
        ))
        .await
    }

    /// Reads the positions of the `selected_rows` without a refusal, from one version of the book.
    async fn look_up_rows(
        &self,
        host: &impl Host,
        request: &PositionRequest,
        rows: &[CheckedRow],
        selected_rows: RowSet,
        readers: GroupReaders,
        storage_time: &mut Duration,
    ) -> Result<FramePositions, Refusal> {
        let subjects = izip!(0.., rows, &request.header.rows).map(|(index, checked, row)| {
            let subject = checked.subject.as_ref().ok();
            subject
                .filter(|_| selected_rows.contains(index))
                .zip(Some(row))
        });
        let queries =
            Vec::from_iter(
                subjects
                    .clone()
                    .flatten()
                    .map(|(subject, row)| PositionQuery {
                        applicants: &subject.applicants,
                        own_job_id: (row.submitter == self.bank).then_some(row.job_id),
                    }),
            );
        // The book is in memory, so no wait depends on a borrower.
        let lookup = host.look_up_positions(&queries, request);
        let positions = self.delay_meter.measure_wait(storage_time, lookup).await?;
        let mut amounts = positions.amounts.iter();
        let amounts = subjects.map(|subject| {
            let (Subject { grid, .. }, row) = subject?;
            let &amounts = amounts.next().expect("each subject has a position");
            self.report_if_unusable(&amounts, row.submitter, row.job_id);
            Some(grid.map_or(amounts, |grid| grid.round_position(amounts)))
        });
        Ok(FramePositions {
            readers,
            amounts: Zeroizing::new(amounts.collect()),
            book_claim: positions.book_claim,
            hold_epoch: positions.hold_epoch,
        })
    }

    /// Seals the positions of `rows`, and sends the input. Returns its digest, unless `rows` is empty.
    fn send_positions(
        &self,
        host: &impl Host,
        request: &PositionRequest,
        positions: &FramePositions,
        rows: RowSet,
    ) -> Result<Option<Digest>, SealError> {
        if rows.is_empty() {
            return Ok(None);
        }
        let amounts = (positions.amounts.iter().enumerate())
            .map(|(index, amounts)| amounts.filter(|_| rows.contains(index)));
        let (amounts, secret) = (Zeroizing::new(Vec::from_iter(amounts)), host.get_secret());
        let input = (self
            .sealer
            .lock_keys(&secret, || Sealer::new(self.bank, &secret)))
        .seal_positions(
            &host.get_topology(),
            &request.header,
            positions.readers.table_id,
            &amounts,
            &mut host.create_rng(),
        )?;
        (self.metrics.sealed_position_bytes).increment(input.get_input().0.len() as u64);
        self.send_input(host, &request.header, request.member_mask, &input);
        log_step(host, request, "input sent");
        Ok(Some(input.get_digest()))
    }

    /// Lets each of `requests` wait for its refund or fence, until the first one is decided.
    async fn charge_deferred_rows(
        &self,
        host: &impl Host,
        requests: Vec<RowRequest>,
        storage_time: Duration,
    ) -> Vec<(Decision, Option<u32>)> {
        let deferral = &CancellationToken::new();
        let charges = join_all(requests.into_iter().map(|request| async move {
            let decisions =
                (self.charge_rows(host, vec![request], deferral, storage_time, |_| {})).await;
            deferral.cancel();
            decisions
        }));
        charges.await.concat()
    }

    /// Answers `CollectionRequest::SealPositions` from a replica of the batch's shard.
    pub async fn seal_positions(
        &self,
        host: &impl Host,
        request: &PositionRequest,
        keys: &[WrappedKey],
    ) -> Vote {
        let (requested_at, header) = (Instant::now(), &request.header);
        let row_count = header.rows.len();
        if row_count > MAX_ROW_COUNT || [request.borrowers.len(), keys.len()] != [row_count; 2] {
            let refusal = Refusal::InvalidRequest(
                "it has too many rows, or not one borrower and one key for each",
            );
            let decisions = vec![Decision::Refused(refusal); row_count.min(MAX_ROW_COUNT)];
            return build_vote(None, &FramePositions::default(), decisions, &[]);
        }
        log_step(host, request, "call received");
        let (mut rows, mut storage_time) = (self.check_rows(host, request, keys), Duration::ZERO);
        let mut positions = (self
            .read_positions(host, request, &mut rows, &mut storage_time)
            .await)
            .inspect_err(|refusal| refuse_rows(&mut rows, refusal))
            .unwrap_or_default();
        let requests = Vec::from_iter(rows.iter_mut().map(|row| RowRequest {
            applicants: std::mem::take(&mut row.journal_rows),
            refusal: row.subject.as_ref().err().cloned(),
        }));
        // A failed sync or a sibling can stop a row that is already sealed. The others then get a new input.
        let (mut sealed_rows, mut digest) = (RowSet::default(), Ok(None));
        let mut update_input = |positions: &FramePositions, decisions: &[Decision]| {
            let rows = select_contributed_rows(decisions);
            if positions.has_rows(rows) && std::mem::replace(&mut sealed_rows, rows) != rows {
                digest = self.send_positions(host, request, positions, rows);
            }
        };
        let answers = if request.may_wait {
            self.charge_deferred_rows(host, requests, storage_time)
                .await
        } else {
            let deferral = CancellationToken::new();
            deferral.cancel();
            let before_sync = |decisions: &[Decision]| update_input(&positions, decisions);
            (self.charge_rows(host, requests, &deferral, storage_time, before_sync)).await
        };
        log_step(host, request, "rows charged");
        let (mut decisions, retry_seconds): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let contributed_rows = select_contributed_rows(&decisions);
        for (index, row) in rows.iter().enumerate() {
            let is_contributed = contributed_rows.contains(index);
            if is_contributed || positions.has_row(index) {
                (self.refused_budgets).record_answer(&row.budget_keys, is_contributed);
            }
        }
        if !positions.has_rows(contributed_rows) {
            let (readers, time) = (positions.readers, &mut storage_time);
            match (self.look_up_rows(host, request, &rows, contributed_rows, readers, time)).await {
                Ok(charged_positions) => positions = charged_positions,
                Err(refusal) => (contributed_rows.iter())
                    .filter(|&index| !positions.has_row(index))
                    .for_each(|index| decisions[index] = Decision::Refused(refusal.clone())),
            }
        }
        update_input(&positions, &decisions);
        if let Err(error) = &digest {
            (sealed_rows.iter())
                .for_each(|index| decisions[index] = Decision::Refused(error.clone().into()));
        }
        let submitters = header.rows.iter().map(|row| row.submitter);
        self.record_decisions(requested_at, submitters.zip(&decisions));
        let retry_delays = Vec::from_iter(rows.iter().zip(retry_seconds).map(|(row, seconds)| {
            let salt = row.salt.as_ref()?;
            Some(salt.seal_retry_delay(seconds?, host.create_rng().random()))
        }));
        build_vote(
            digest.unwrap_or_default(),
            &positions,
            decisions,
            &retry_delays,
        )
    }
}

fn build_vote(
    input_digest: Option<Digest>,
    positions: &FramePositions,
    decisions: Vec<Decision>,
    retry_delays: &[Option<SealedRetryDelay>],
) -> Vote {
    let failures =
        decisions
            .into_iter()
            .enumerate()
            .filter_map(|(index, decision)| match decision {
                Decision::Contributed => None,
                Decision::Refused(refusal) => {
                    let mut failure = RowFailure::from(refusal);
                    if let RowFailure::Refused(cause) | RowFailure::Unavailable(cause) =
                        &mut failure
                    {
                        cause.retry_delay = retry_delays.get(index).copied().flatten();
                    }
                    Some((index, failure))
                }
                Decision::Deferred => Some((index, RowFailure::Deferred)),
            });
    Vote {
        input_digest,
        reader_mask: positions.readers.mask,
        book_claim: positions.book_claim,
        hold_epoch: positions.hold_epoch,
        applications: Vec::new(),
        failures: group_failures(failures),
    }
}
