//! The choice of holders, in virtual time.

use std::{convert::Infallible, future::pending};

use bulwark_messages::ledger_api::GroupResponse;
use futures::future::join_all;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);
const COPY_TIMEOUT: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Replica {
    Healthy,
    /// Answers its clients, and cannot reach the leader.
    Isolated,
    WithoutCopy,
    Unreachable,
    Silent,
}
use Replica::{Healthy, Isolated, Silent, Unreachable, WithoutCopy};

async fn answer_call(replica: Replica, response: LedgerResponse) -> Option<LedgerResponse> {
    match replica {
        Unreachable => return None,
        Silent => pending().await,
        _ => sleep(ROUND_TRIP).await,
    }
    Some(if replica == WithoutCopy {
        LedgerResponse::NoCopy
    } else {
        response
    })
}

/// Returns the milliseconds until the leader has three copies, if ever, and the replicas that were sent one.
async fn submit_job(
    selector: &HolderSelector,
    outdated_mask: u8,
    replicas: [Replica; REPLICA_COUNT],
) -> (Option<u128>, Vec<u8>) {
    let (started_at, recipients) = (Instant::now(), &Mutex::new(Vec::new()));
    let announced = &tokio::sync::watch::Sender::new(0u8);
    let store_copy = |index: u8| {
        let replica = replicas[usize::from(index)];
        recipients.lock().push(index);
        let announce = move |_: &_| {
            announced.send_modify(|mask| *mask |= u8::from(replica == Healthy) << index)
        };
        answer_call(replica, LedgerResponse::InputsStored)
            .inspect(announce)
            .boxed()
    };
    let submit = || async {
        let mut holders = announced.subscribe();
        let majority = holders.wait_for(|mask| mask.count_ones() >= 3);
        let has_majority = tokio::time::timeout(COPY_TIMEOUT, majority).await.is_ok();
        Ok::<_, Infallible>(LedgerResponse::Bank(match has_majority {
            true => BankResponse::Done,
            false => BankResponse::MissingCopies {
                holder_mask: *announced.borrow(),
            },
        }))
    };
    let stored_mask = AtomicU8::new(0);
    let submission = selector.submit_job(outdated_mask, &store_copy, &stored_mask, submit);
    let result = tokio::time::timeout(TIMEOUT, submission).await;
    let elapsed_ms = result.ok().map(|_| started_at.elapsed().as_millis());
    (elapsed_ms, recipients.lock().clone())
}

/// Returns the milliseconds until a fetch from holders 2 to 4 succeeds, if ever, and the called replicas.
async fn fetch_inputs(
    selector: &HolderSelector,
    replicas: [Replica; REPLICA_COUNT],
) -> (Option<u128>, Vec<u8>) {
    let (started_at, recipients) = (Instant::now(), Mutex::new(Vec::new()));
    let fetch_copy = |index: u8| {
        recipients.lock().push(index);
        let response = LedgerResponse::Group(GroupResponse::SharesReceived);
        answer_call(replicas[usize::from(index)], response).boxed()
    };
    let response = selector.fetch_inputs(0, 0b11100, &fetch_copy).await;
    let elapsed_ms = response.map(|_| started_at.elapsed().as_millis());
    (elapsed_ms, recipients.lock().clone())
}

#[tokio::test(start_paused = true)]
async fn three_replicas_get_a_copy_and_an_outdated_one_gets_none() {
    for (offset, outdated_mask, expected) in
        [(0, 0, [0, 1, 2]), (4, 0, [4, 0, 1]), (4, 1, [4, 1, 2])]
    {
        let result = submit_job(&HolderSelector::new(offset), outdated_mask, [Healthy; 5]).await;
        assert_eq!(result, (Some(20), expected.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_jobs_of_one_agent_load_all_replicas_alike() {
    let selector = HolderSelector::new(0);
    let mut copy_counts = [0; REPLICA_COUNT];
    for (_, recipients) in join_all((0..10).map(|_| submit_job(&selector, 0, [Healthy; 5]))).await {
        recipients
            .into_iter()
            .for_each(|index| copy_counts[usize::from(index)] += 1);
    }
    assert_eq!(copy_counts, [6; REPLICA_COUNT]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_or_silent_replica_costs_only_the_first_job_and_is_used_again_once_it_answers() {
    for (fault, expected_ms) in [(Unreachable, 20), (WithoutCopy, 40), (Silent, 110)] {
        let (selector, replicas) = (
            HolderSelector::new(0),
            [Healthy, fault, fault, Healthy, Healthy],
        );
        assert_eq!(
            submit_job(&selector, 0, replicas).await,
            (Some(expected_ms), vec![0, 1, 2, 3, 4])
        );
        assert_eq!(
            submit_job(&selector, 0, replicas).await,
            (Some(20), vec![0, 3, 4])
        );
        selector.record_response(1);
        assert_eq!(submit_job(&selector, 0, [Healthy; 5]).await.1, [0, 1, 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_the_leader_does_not_find_is_replaced() {
    let replicas = [Isolated, Healthy, Healthy, Healthy, Healthy];
    let result = submit_job(&HolderSelector::new(0), 0, replicas).await;
    assert_eq!(result, (Some(270), vec![0, 1, 2, 3]));
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_announcement_is_still_in_transit_is_not_replaced() {
    // Full links: each copy is confirmed 20 ms before the leader's timeout, and announced 40 ms after it.
    let confirmation_delay = COPY_TIMEOUT - ROUND_TRIP;
    let (announced_at, recipients) = (
        Instant::now() + COPY_TIMEOUT + 2 * ROUND_TRIP,
        Mutex::new(Vec::new()),
    );
    let store_copy = |index: u8| {
        recipients.lock().push(index);
        (sleep(confirmation_delay).map(|()| Some(LedgerResponse::InputsStored))).boxed()
    };
    let submit = || async {
        let response = tokio::time::timeout(COPY_TIMEOUT, sleep_until(announced_at)).await;
        Ok::<_, Infallible>(LedgerResponse::Bank(match response {
            Ok(()) => BankResponse::Done,
            Err(_) => BankResponse::MissingCopies { holder_mask: 0 },
        }))
    };
    let (selector, stored_mask) = (HolderSelector::new(0), AtomicU8::new(0));
    let Ok(response) = (selector.submit_job(0, &store_copy, &stored_mask, submit)).await;
    assert!(matches!(response, LedgerResponse::Bank(BankResponse::Done)));
    assert_eq!(*recipients.lock(), [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_refuses_or_is_silent_is_not_sent_a_second_copy() {
    let replicas = [Healthy, Silent, WithoutCopy, Healthy, WithoutCopy];
    let result = submit_job(&HolderSelector::new(0), 0, replicas).await;
    assert_eq!(result, (None, vec![0, 1, 2, 3, 4]));
}

#[tokio::test(start_paused = true)]
async fn a_fetch_asks_one_holder_and_another_when_that_fails_or_lags() {
    for (fault, expected) in [
        (Healthy, (Some(20), vec![2])),
        (Unreachable, (Some(20), vec![2, 3, 4])),
        (WithoutCopy, (Some(60), vec![2, 3, 4])),
        (Silent, (Some(320), vec![2, 3, 4])),
    ] {
        let selector = HolderSelector::new(0);
        let replicas = [WithoutCopy, WithoutCopy, fault, fault, Healthy];
        assert_eq!(fetch_inputs(&selector, replicas).await, expected);
        assert_eq!(fetch_inputs(&selector, replicas).await.0, Some(20));
    }
    let result = fetch_inputs(&HolderSelector::new(0), [WithoutCopy; 5]).await;
    assert_eq!(result, (None, vec![2, 3, 4, 0, 1]));
}
