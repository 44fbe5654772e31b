//! Records one answer in the journal, and charges it with the ledger's word on retries and refunds.

use std::time::Duration;

use bulwark_journal::{Denial, Row, Ticket, timing::DETACHMENT_TIMEOUT};
use bulwark_types::job::JobHeader;
use tokio::time::{Instant, timeout_at};

use super::{
    siblings::wait_for_release,
    uses::{log_ledger_error, refund_unused_charges},
};
use crate::{agent::Agent, contributor::Refusal};

/// Returns `row` with the journal's decision, which is durable. Adds the wait to `storage_time`.
pub async fn append_row(
    agent: &Agent,
    row: Box<Row>,
    storage_time: &mut Duration,
) -> Result<(Result<Option<Ticket>, Denial>, Box<Row>), Refusal> {
    let contributor = &agent.contributor;
    let append = (contributor.journal).run_and_sync(|journal| Ok((journal.stage_row(&row)?, row)));
    Ok(contributor
        .delay_meter
        .measure_wait(storage_time, append)
        .await?)
}

/// Returns once the answer of `row` may leave, or with the refusal that replaces it.
pub async fn charge_row(
    agent: &Agent,
    header: &JobHeader,
    mut row: Box<Row>,
    storage_time: &mut Duration,
) -> Result<(), Refusal> {
    let (mut final_refusal, mut catch_up_deadline) = (None, None);
    loop {
        let decision;
        (decision, row) = append_row(agent, row, storage_time).await?;
        let (denial, query) = match (decision, &mut row.query) {
            (Ok(Some(ticket)), _) => {
                return wait_for_release(agent, header.submitter, ticket).await;
            }
            (Err(denial), Some(query)) => (denial, query),
            (Ok(None), _) => return Ok(()),
            (Err(_), None) => unreachable!("only a query is denied"),
        };
        match denial {
            Denial::NeedsHistory => {
                let history = agent
                    .get_job_shard(header.job_id)
                    .ledger
                    .get_history_bounds()
                    .await;
                query.request.history =
                    Some(history.map_err(|error| log_ledger_error(agent, error))?);
            }
            Denial::NoUnits => return Err(Refusal::NoBudgetUnits),
            // An agent that has just started needs one answer of a shard or a sibling.
            Denial::CatchingUp => {
                let deadline =
                    *catch_up_deadline.get_or_insert(Instant::now() + DETACHMENT_TIMEOUT);
                if Instant::now() >= deadline {
                    return Err(Refusal::CatchingUp);
                }
                let mut changes = agent.contributor.signals.state_changed.subscribe();
                drop(timeout_at(deadline, changes.changed()).await);
            }
            Denial::Exhausted(charges) => {
                if let Some(refusal) =
                    final_refusal.or(charges.is_empty().then_some(Refusal::BudgetExhausted))
                {
                    return Err(refusal);
                }
                final_refusal = Some(
                    refund_unused_charges(agent, header.submitter, query.keys.key, charges).await?,
                );
            }
        }
    }
}
