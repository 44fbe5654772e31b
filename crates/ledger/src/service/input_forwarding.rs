//! Keeps a bank that votes, and whose inputs do not arrive, from using up the leases of other banks' jobs.
//!
//! Invariant: once a member has asked in vain for an input of a bank, that bank's votes count only after the leader
//! has itself passed their inputs to the members. A bank without inputs is then a silent bank.

use std::{collections::VecDeque, pin::pin, time::Duration};

use bulwark_messages::{
    batch_api::{CollectionRequest, CollectionResponse, MemberMessage, Vote},
    ledger_api::LEASE_DURATION_MS,
};
use bulwark_sequencer::{AgentCall, CallId, Route};
use bulwark_types::{
    batch::BatchInput,
    ids::{AgentId, BankId, Digest},
    outage::{MIN_OUTAGE_DELAY_MS, get_max_missing_count},
    wire,
};
use bytes::Bytes;
use tokio::time::{Instant, timeout};

use super::Ledger;

const FETCH_TIMEOUT: Duration = Duration::from_millis(2 * LEASE_DURATION_MS);
/// The longest timeout of a job, so that one bank costs a job at most one lease in a term.
const FORWARDING_DURATION: Duration = Duration::from_secs(60);

/// The banks whose inputs the leader forwards, each with the end of that. The newest is first.
#[derive(Default)]
pub(super) struct ForwardedBanks(VecDeque<(BankId, Instant)>);

impl Ledger {
    /// Returns the input with `digest` for a member that lacks it. Only its members can read it.
    pub(super) async fn serve_input(&self, agent: AgentId, digest: Digest) -> Option<BatchInput> {
        metrics::counter!("bulwark_ledger_input_fetches_total").increment(1);
        let mut fetch = pin!(self.fetch_input(agent, Route::Direct, digest));
        let result = timeout(
            Duration::from_millis(MIN_OUTAGE_DELAY_MS.into()),
            &mut fetch,
        )
        .await;
        if !matches!(result, Ok(Some(_))) {
            self.start_forwarding(agent.bank);
        }
        match result {
            Ok(input) => input,
            Err(_) => fetch.await,
        }
    }

    /// More banks than may be missing show a fault of the leader, whose link must not carry all their inputs.
    fn start_forwarding(&self, bank: BankId) {
        let max_count = get_max_missing_count(self.get_settings().banks.len());
        let banks = &mut self.forwarded_banks.lock().0;
        banks.retain(|&(other, _)| other != bank);
        banks.push_front((bank, Instant::now() + FORWARDING_DURATION));
        banks.truncate(max_count);
    }

    pub(super) fn is_forwarded(&self, bank: BankId) -> bool {
        let banks = &self.forwarded_banks.lock().0;
        (banks.iter()).any(|&(other, end)| other == bank && Instant::now() < end)
    }

    /// Makes `call`, which fails unless the members have been sent the input of its vote.
    pub(super) async fn call_and_forward(&self, call: AgentCall) -> (CallId, Option<Bytes>) {
        let (agent, route) = (call.agent, call.route);
        let get_response = async {
            let call_timeout = Duration::from_millis(call.timeout_ms);
            let response = (self.call_agent(agent, route, call.request, call_timeout)).await?;
            if let Ok(CollectionResponse::Vote(Vote {
                input_digest: Some(digest),
                ..
            })) = wire::decode(&response)
            {
                let Some(input) = self.fetch_input(agent, route, digest).await else {
                    self.start_forwarding(agent.bank);
                    return None;
                };
                let message = MemberMessage::ForwardedInput {
                    bank: agent.bank,
                    lifetime_ms: call.timeout_ms as u32,
                    input,
                };
                metrics::counter!("bulwark_ledger_forwarded_inputs_total").increment(1);
                (self.batch_network).send_to_members(call.group, call.member_mask, &message);
            }
            Some(response)
        };
        let response = get_response.await;
        (call.id, response)
    }

    async fn fetch_input(
        &self,
        agent: AgentId,
        route: Route,
        digest: Digest,
    ) -> Option<BatchInput> {
        let request = [
            Bytes::new(),
            wire::encode(&CollectionRequest::FetchInput(digest)),
        ];
        match wire::decode(
            &self
                .call_agent(agent, route, request, FETCH_TIMEOUT)
                .await?,
        )
        .ok()?
        {
            CollectionResponse::Input(input) => {
                input.filter(|input| input.compute_digest() == digest)
            }
            _ => None,
        }
    }
}
