//! Tells a shard whether this agent has a webhook. Only the ledger discards callbacks, since it knows
//! the settings of all the bank's agents, and their former ones.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bulwark_messages::ledger_api::WebhookSetting;
use bulwark_types::ids::ShardId;
use tokio::time::sleep;

use crate::agent::Agent;

/// Each report of a polling bank can be a ledger write.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats the report, since each one empties a polling bank's outbox, and a restore can lose one.
pub async fn report_webhook_forever(agent: Arc<Agent>, shard: ShardId, setting: WebhookSetting) {
    let mut has_warned = false;
    loop {
        let first_shard = (agent.get_record()).find_holder(agent.get_topology().shard_table[0]);
        // A later shard may not know that the agent has had a webhook, and discards nothing without a report.
        if setting == WebhookSetting::Absent
            && shard != first_shard
            && !agent.is_polling_bank.load(Ordering::Relaxed)
        {
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        let Ok(has_webhook) = agent.shards[&shard].ledger.report_webhook(setting).await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        if shard == first_shard {
            agent.is_polling_bank.store(!has_webhook, Ordering::Relaxed);
        }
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
