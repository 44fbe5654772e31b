//! When a lender that has become inquiry-only reports that it has no holds.

use bulwark_holds::JobOutcome::Approved;

use crate::support::*;

const REVISION: u64 = 7;

fn list_reported_revisions(world: &World) -> Vec<u64> {
    let shards = world.shards.borrow();
    Vec::from_iter(
        shards
            .iter()
            .map(|shard| shard.table.register.no_holds_revision),
    )
}

#[test]
fn end_of_holds_is_reported_to_every_shard_after_the_last_deletion() {
    run_world(0, 2, 3, async |world| {
        let process = world.get_process(0);
        process.run_check(build_request("h-1", 700), Approved).await;
        world.inquiry_only_revision.set(Some(REVISION));
        sleep_ms(5000).await;
        assert_eq!(list_reported_revisions(world), [0; 3]);
        (process
            .keeper
            .delete_hold(&process, "h-1", false, None)
            .await)
            .unwrap();
        sleep_ms(3000).await;
        assert_eq!(list_reported_revisions(world), [REVISION; 3]);
    })
}

#[test]
fn end_of_holds_is_not_reported_while_a_shard_can_still_admit_a_claim() {
    run_world(0, 1, 2, async |world| {
        world.set_shard_down(1, true);
        world.inquiry_only_revision.set(Some(REVISION));
        sleep_ms(5000).await;
        assert_eq!(list_reported_revisions(world), [0; 2]);
    })
}

#[test]
fn agent_that_has_not_heard_of_its_fence_reports_no_end_of_holds() {
    run_world(0, 2, 1, async |world| {
        let links = [Node::Agent(0), Node::Shard(0)]
            .map(|node| (Node::Agent(1).min(node), Node::Agent(1).max(node)));
        world.cut_links.borrow_mut().extend(links);
        let request = build_request("h-1", 700);
        world.get_process(0).run_check(request, Approved).await;
        world.inquiry_only_revision.set(Some(REVISION));
        sleep_ms(5000).await;
        world.cut_links.borrow_mut().clear();
        sleep_ms(10_000).await;
        assert_eq!(list_reported_revisions(world), [0]);
    })
}

#[test]
fn end_of_holds_is_not_reported_by_an_agent_with_a_book_or_its_sibling() {
    for agent_count in [1, 2] {
        run_world(0, agent_count, 2, async |world| {
            world.inquiry_only_revision.set(Some(REVISION));
            for (book_agent, expected) in [(Some(0), 0), (None, REVISION)] {
                world.book_agent.set(book_agent);
                sleep_ms(5000).await;
                assert_eq!(list_reported_revisions(world), [expected; 2]);
            }
        })
    }
}

#[test]
fn end_of_holds_is_not_reported_until_every_sibling_has_answered_without_a_book() {
    run_world(0, 2, 2, async |world| {
        world.book_agent.set(Some(0));
        world.inquiry_only_revision.set(Some(REVISION));
        world.crash_agent(0);
        sleep_ms(10_000).await;
        assert_eq!(list_reported_revisions(world), [0; 2]);
        world.book_agent.set(None);
        world.restart_agent(0);
        sleep_ms(5000).await;
        assert_eq!(list_reported_revisions(world), [REVISION; 2]);
    })
}
