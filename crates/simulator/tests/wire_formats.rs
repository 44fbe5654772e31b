//! Golden files of the messages of agents, workers and the ledger's clients. See `docs/reference/formats.md`.

use bulwark_messages::{
    agent_api::AgentRequest,
    ledger_api::{LedgerRequest, LedgerResponse},
};
use bulwark_simulation_runtime::check_golden_messages;

#[test]
fn wire_encodings_are_unchanged() {
    check_golden_messages::<AgentRequest>("agent-request");
    check_golden_messages::<LedgerRequest>("ledger-request");
    check_golden_messages::<LedgerResponse>("ledger-response");
    check_golden_messages::<bulwark_worker::Message>("worker-message");
}
