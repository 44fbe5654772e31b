//! A follower's responses to well-formed requests that contradict its log or arrive out of order.

use std::sync::Arc;

use bulwark_consensus::{Fence, ReplicaIndex};

use bulwark_simulation_runtime::sleep_ms;

use crate::network::{Action, Kind};
use crate::world::{ALL, World, simulate};

const FOLLOWER: ReplicaIndex = 0;
const LEADER: ReplicaIndex = 1;
/// Above the terms that the shard reaches by itself.
const TERM: u64 = 50;
/// `Ok(AppendReply::Matched(_))` and `Err(Refusal::Diverged)`, after the header.
const MATCHED: [u8; 2] = [0, 0];
const DIVERGED: [u8; 2] = [1, 6];

/// A term of `LEADER` and an index.
type Position = (u64, u64);

/// Sends blank entries in `term`, and returns the variants of the response.
async fn send_entries(
    world: &World,
    term: u64,
    previous: Option<Position>,
    entries: &[Position],
    commit: Option<Position>,
) -> [u8; 2] {
    let build_log_id = |(term, index): Position| (term, LEADER, index);
    let entries: Vec<_> = (entries.iter().map(|entry| (build_log_id(*entry), 0u8))).collect();
    let (header, vote) = ([2u8, 5, 1], (term, LEADER, true));
    let request = (
        header,
        vote,
        previous.map(build_log_id),
        entries,
        commit.map(build_log_id),
        // A trailer with the default identity, in which every field is empty or zero.
        [[0u8; 32]; 2],
    );
    let request = postcard::to_stdvec(&request).expect("a serializable request");
    let replica = world.get_replica(FOLLOWER).expect("a running replica");
    let call = async move { replica.handle_peer_request(LEADER, request.into()).await };
    let response = (world.scheduler.run_on(FOLLOWER, call).await).expect("a running replica");
    [response[2], response[3]]
}

/// Isolates `FOLLOWER` with an empty log, and gives it indexes 0 to 5 of `TERM - 1`, committed up to 4.
async fn prepare_follower(world: &Arc<World>) {
    world.set_filter(|_, _, kind| match kind {
        Kind::PreVote => Action::Drop,
        _ => Action::Deliver,
    });
    (ALL.into_iter()).for_each(|index| world.start_replica(index));
    (world.wait_until("the follower recovers", || world.is_recovered(FOLLOWER))).await;
    let entries: Vec<_> = (0..=5).map(|index| (TERM - 1, index)).collect();
    let response = send_entries(world, TERM - 1, None, &entries, Some((TERM - 1, 4))).await;
    assert_eq!(response, MATCHED);
}

/// `LEADER` of `TERM` sends `entries` after index 5, and then a request with `false_previous`.
fn check_refusal(entries: &'static [Position], false_previous: Position) {
    simulate(0, |world| async move {
        prepare_follower(&world).await;
        let last = entries.last().copied().unwrap_or((TERM - 1, 5));
        let response = send_entries(&world, TERM, Some((TERM - 1, 5)), entries, None).await;
        assert_eq!(response, MATCHED);
        let response = send_entries(&world, TERM, Some(false_previous), &[], None).await;
        assert_eq!(response, DIVERGED);
        let response = send_entries(&world, TERM, Some(last), &[], None).await;
        assert_eq!(response, MATCHED, "the follower has lost {last:?}");
    });
}

#[test]
fn a_leader_cannot_withdraw_its_own_entry() {
    check_refusal(&[(TERM, 6)], (TERM - 1, 6));
}

#[test]
fn a_leader_cannot_contradict_the_entries_before_its_own() {
    check_refusal(&[(TERM, 6)], (TERM, 5));
}

#[test]
fn a_leader_cannot_withdraw_an_older_entry_that_it_has_matched() {
    check_refusal(&[], (TERM, 5));
}

#[test]
fn a_leader_cannot_contradict_the_entries_before_a_commit() {
    check_refusal(&[], (TERM - 2, 3));
}

#[test]
fn a_commit_that_the_log_lacks_does_not_hide_an_applied_entry() {
    simulate(0, |world| async move {
        prepare_follower(&world).await;
        send_entries(&world, TERM, Some((TERM, 9)), &[], Some((TERM, 9))).await;
        let response = send_entries(&world, TERM, Some((TERM - 1, 2)), &[(TERM, 3)], None).await;
        assert_eq!(response, DIVERGED);
    });
}

#[test]
fn a_new_leader_replaces_an_uncommitted_entry() {
    simulate(0, |world| async move {
        prepare_follower(&world).await;
        let response = send_entries(&world, TERM, Some((TERM - 1, 4)), &[(TERM, 5)], None).await;
        assert_eq!(response, MATCHED);
    });
}

#[test]
fn a_request_that_overtakes_another_waits_for_it() {
    simulate(0, |world| async move {
        prepare_follower(&world).await;
        let term = TERM - 1;
        let (first, second) = ([(term, 6)], [(term, 7)]);
        let send_first = async {
            sleep_ms(20).await;
            send_entries(&world, term, Some((term, 5)), &first, None).await
        };
        let send_second = send_entries(&world, term, Some(first[0]), &second, None);
        let responses = futures::join!(send_first, send_second);
        assert_eq!(responses, (MATCHED, MATCHED));
    });
}

#[test]
fn a_leader_that_contradicts_a_commit_fences_the_follower() {
    simulate(0, |world| async move {
        prepare_follower(&world).await;
        assert_eq!(
            send_entries(&world, TERM, Some((TERM, 3)), &[], None).await,
            DIVERGED
        );
        assert_eq!(
            world.get_status(FOLLOWER).expect("a status").fence,
            Some(Fence::Diverged)
        );
    });
}
