//! Times a transfer between two followers, for the leader's [`crate::link_test::LinkTest`].

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::Instant;

use super::client::call_peer;
use super::message::{MAX_TEST_BYTES, Request, TransferTest};
use crate::latency::LATENCY_WINDOW;
use crate::shared::Shared;
use crate::{NetworkError, ReplicaIndex};

const CHUNK_BYTES: u32 = 1 << 20;
/// The first transfer may only open the congestion window of an idle connection.
const TRANSFER_COUNT: u32 = 2;

/// Returns whether replica `sender` can send `bytes_per_second` to replica `receiver`.
pub(crate) async fn request_transfer_test(
    shared: &Shared,
    sender: ReplicaIndex,
    receiver: ReplicaIndex,
    bytes_per_second: f64,
) -> Result<bool, NetworkError> {
    let seconds = (LATENCY_WINDOW / 2).as_secs_f64();
    let seconds = seconds.min(f64::from(MAX_TEST_BYTES) / bytes_per_second);
    let request = Request::TestTransfer(TransferTest {
        receiver,
        byte_count: ((seconds * bytes_per_second) as u32).min(MAX_TEST_BYTES),
        max_duration: Duration::from_secs_f64(seconds),
    });
    call_peer(shared, sender, &request, shared.config.get_disk_timeout()).await
}

/// Returns whether a transfer has ended within `max_duration` and a round trip, also by an error.
pub(super) async fn run_transfer_test(shared: &Shared, test: TransferTest) -> bool {
    let send_chunk = async |offset: u32| {
        let length = (test.byte_count - offset).min(CHUNK_BYTES);
        let request = Request::Padding(Bytes::from(vec![0; length as usize]));
        call_peer::<()>(
            shared,
            test.receiver,
            &request,
            shared.config.get_stall_timeout(),
        )
        .await
    };
    for _ in 0..TRANSFER_COUNT {
        let started_at = Instant::now();
        let offsets = (0..test.byte_count).step_by(CHUNK_BYTES as usize);
        join_all(offsets.map(&send_chunk)).await;
        if started_at.elapsed().saturating_sub(shared.get_round_trip()) <= test.max_duration {
            return true;
        }
    }
    false
}
