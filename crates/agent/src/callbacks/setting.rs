//! Tells a shard whether this agent has a webhook. Only the ledger discards callbacks, since it knows
//! the settings of all the bank's agents, and their former ones.

use std::{sync::Arc, time::Duration};

use bulwark_protocol::{ids::ShardId, ledger_api::WebhookSetting};
use tokio::time::sleep;

use crate::agent::Agent;

/// Each report of a polling bank can be a ledger write.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats the report, since each one empties a polling bank's outbox, and a restore can lose one.
pub async fn report_webhook_forever(agent: Arc<Agent>, shard: ShardId, setting: WebhookSetting) {
    let mut has_warned = false;
    loop {
        let Ok(has_webhook) = agent.shards[&shard].ledger.report_webhook(setting).await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        if has_webhook && setting == WebhookSetting::Absent && !has_warned {
            has_warned = true;
            tracing::warn!(
                %shard,
                "agent.callback_url is not set, and the ledger keeps the bank's callbacks for an agent that has or had one; set it, or set agent.discard_callbacks"
            );
        }
        sleep(REPORT_INTERVAL).await;
    }
}
