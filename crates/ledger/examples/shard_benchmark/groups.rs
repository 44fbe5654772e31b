//! Groups that speak the ledger's protocol, and sign each row as soon as its lease is committed.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use bulwark_deploy::LocalCluster;
use bulwark_ledger::testing::build_report;
use bulwark_messages::{
    batch_api::MemberMessage,
    ledger_api::{GroupRequest, GroupResponse, LedgerRequest, LedgerResponse, REPORT_INTERVAL_MS},
};
use bulwark_transport::{Inbox, LedgerClient};
use bulwark_types::{
    GROUP_SIZE,
    ids::{FencingToken, GroupId, NodeId, WorkerId},
    wire,
};
use tokio::time::sleep;

use crate::{
    nodes::{REQUEST_TIMEOUT, WAIT_MS, connect_node, spawn_checked},
    signer::Signer,
};

pub const GROUP_COUNT: u16 = 20;

async fn call_as_worker(client: &LedgerClient, request: GroupRequest) -> Result<GroupResponse> {
    let reply = client.request(LedgerRequest::Group(request), REQUEST_TIMEOUT);
    match reply.await?.response {
        LedgerResponse::Group(response) => Ok(response),
        response => bail!("unexpected {response:?}"),
    }
}

/// Reads the messages to member 0, and sends the shares of the first three of `members`.
async fn sign_leases(mut inbox: Inbox, members: Vec<LedgerClient>, signer: Signer) -> Result<()> {
    let mut started_leases = BTreeMap::new();
    while let Some(incoming) = inbox.recv().await {
        let (token, admitted_rows) = match wire::decode(&incoming.payload)? {
            MemberMessage::Start {
                lease,
                admitted_rows,
            } => {
                let token = lease.token;
                started_leases.insert(token, lease);
                (token, admitted_rows)
            }
            MemberMessage::Commit {
                token,
                admitted_rows,
                ..
            } => (token, Some(admitted_rows)),
            message => bail!("unexpected {message:?}"),
        };
        if let Some(rows) = admitted_rows
            && let Some(lease) = started_leases.remove(&token)
        {
            for (client, shares) in members.iter().cloned().zip(signer.sign_rows(&lease, rows)) {
                spawn_checked(async move {
                    call_as_worker(&client, GroupRequest::SubmitShares(shares))
                        .await
                        .map(drop)
                });
            }
        }
    }
    Ok(())
}

async fn poll_leases(client: LedgerClient) -> Result<()> {
    let request = GroupRequest::PollBatchLeases {
        term: 1,
        after_token: FencingToken(0),
        wait_ms: WAIT_MS,
    };
    while let GroupResponse::BatchLeases(_) = call_as_worker(&client, request.clone()).await? {}
    bail!("the coordinator's term ended")
}

async fn send_reports(client: LedgerClient) -> Result<()> {
    for sequence in 0.. {
        let report = build_report(1, sequence, 1 << 40, 1024);
        call_as_worker(&client, GroupRequest::Report(report)).await?;
        sleep(Duration::from_millis(REPORT_INTERVAL_MS)).await;
    }
    Ok(())
}

pub async fn start_group(cluster: &LocalCluster, group: GroupId) -> Result<()> {
    let signer = Signer::new(group.0 as u8);
    let (members, mut inboxes): (Vec<_>, Vec<_>) = (0..GROUP_SIZE as u8)
        .map(|member| connect_node(cluster, NodeId::Worker(WorkerId { group, member })))
        .collect::<Result<_>>()?;
    for client in &members {
        call_as_worker(client, GroupRequest::RegisterKey(signer.get_group_key())).await?;
    }
    let claim = GroupRequest::ClaimCoordinator {
        previous_term: 0,
        incarnation: 1,
    };
    call_as_worker(&members[0], claim).await?;
    spawn_checked(poll_leases(members[0].clone()));
    spawn_checked(send_reports(members[0].clone()));
    spawn_checked(sign_leases(inboxes.remove(0), members, signer));
    for mut inbox in inboxes {
        tokio::spawn(async move { while inbox.recv().await.is_some() {} });
    }
    Ok(())
}
