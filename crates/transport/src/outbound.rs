//! The client end of a link: connects on demand, reconnects, and reads responses.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use bulwark_protocol::ids::NodeId;
use tokio::{
    io::AsyncRead,
    time::{Instant, sleep_until},
};

use crate::{
    CallError, Channel,
    connection::Connection,
    frame::{Frame, FrameKind, reject_frame},
    inbound::{Intake, Server},
    link::Link,
    tls::StripeId,
};

const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_millis(80);
/// Between the attempts of a link that is kept open and has no frames.
const IDLE_RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

/// Serves `link` until the future is dropped.
pub(crate) async fn run_link(server: &Arc<Server>, node: NodeId, channel: Channel, link: &Link) {
    let mut reconnect_interval = MIN_RECONNECT_INTERVAL;
    let mut is_failure_logged = false;
    let mut idle_retry_time = Instant::now();
    loop {
        tokio::select! {
            () = link.wait_for_demand(idle_retry_time) => {}
            // The peer has started, so a link that is kept open need not wait for its retry time.
            () = server.wait_for_client(node, channel), if link.is_kept_open() => {}
        }
        let started_at = Instant::now();
        idle_retry_time = started_at + IDLE_RECONNECT_INTERVAL;
        let result = (server.connect(node, channel, StripeId::create_primary())).await;
        link.record_attempt();
        match result {
            Ok((stream, peer)) => {
                link.drop_stale_messages();
                let connection = Connection {
                    stream,
                    peer,
                    link,
                    server,
                };
                let error =
                    Box::pin(connection.run(|reader| {
                        read_responses(reader, link, channel, server.open_intake(peer))
                    }))
                    .await;
                tracing::debug!(peer = %node, channel = channel.get_name(), %error, "outbound connection closed");
                link.fail_sent_calls();
                reconnect_interval = MIN_RECONNECT_INTERVAL;
                is_failure_logged = false;
            }
            Err(error) => {
                if !std::mem::replace(&mut is_failure_logged, true) {
                    tracing::info!(peer = %node, channel = channel.get_name(), %error, "cannot connect");
                }
                link.fail_all();
                reconnect_interval = MAX_RECONNECT_INTERVAL.min(reconnect_interval * 2);
            }
        }
        sleep_until(started_at + reconnect_interval).await;
    }
}

async fn read_responses(
    mut reader: impl AsyncRead + Unpin,
    link: &Link,
    channel: Channel,
    intake: Intake,
) -> io::Result<Infallible> {
    loop {
        let frame = Frame::read(&mut reader, channel.get_max_response_length()).await?;
        match frame.kind {
            FrameKind::Response => link.finish_call(frame.call_id, Ok(frame.payload)),
            FrameKind::Unanswered => link.finish_call(frame.call_id, Err(CallError::Unanswered)),
            FrameKind::Probe => {}
            FrameKind::Message | FrameKind::MessageFragment if channel.is_shared() => {
                link.mark_active();
                intake.deliver_message(frame).await?;
            }
            kind => return Err(reject_frame(format!("a server sent a {kind:?} frame"))),
        }
    }
}
