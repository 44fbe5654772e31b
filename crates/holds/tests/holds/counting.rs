//! What a vote counts, from a claim's submission to its loan's booking.

use bulwark_holds::{
    HoldError, HoldState,
    JobOutcome::{Approved, Declined},
};
use bulwark_types::borrower_id::IdSchemes;

use crate::support::*;

#[test]
fn hold_counts_its_largest_claim_once_for_any_applicant_and_not_in_its_own_check() {
    run_world(0, 2, 2, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        first.run_check(build_request("h-1", 300), Approved).await;
        let joint = Request {
            borrower_ids: &["B_1", "b-2"],
            shard: 1,
            ..build_request("h-1", 500)
        };
        let job_id = second.run_check(joint, Approved).await;
        first.run_check(build_request("h-2", 40), Approved).await;
        first.run_check(build_request("h-2", 9000), Declined).await;
        for (ids, own_job_id, expected) in [
            (&["b-1"][..], None, &[500, 40][..]),
            (&["b-2"], None, &[500]),
            (&["b-2", "b-1"], None, &[500, 40]),
            (&["b-1"], Some(job_id), &[40]),
            (&["b-3"], None, &[]),
        ] {
            for process in [&first, &second] {
                let amounts = process.cast_vote(0, ids, own_job_id).await;
                assert_eq!(amounts.as_deref(), Some(expected), "{ids:?}");
            }
        }
        let holds = second.keeper.list_holds(&second, "", 10).await.unwrap();
        let summary = Vec::from_iter(holds.iter().map(|hold| (&*hold.id, hold.amounts)));
        assert_eq!(summary, [("h-1", [500, 5, 0]), ("h-2", [40, 0, 0])]);
        assert_eq!(holds[0].state, HoldState::Approved);
        assert_eq!(holds[0].borrower_ids, ["b-1", "B_1", "b-2"]);
        assert!(first.keeper.list_holds(&first, "h-1", 10).await.unwrap() == holds[1..]);
    })
}

#[test]
fn step_of_the_clocks_ends_no_hold_and_delays_no_later_one() {
    const STEP_MS: u64 = 30 * 86_400_000;
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        process
            .run_check(build_request("earlier", 10), Approved)
            .await;
        world.step_clocks(STEP_MS);
        sleep_ms(5000).await;
        assert_eq!(process.cast_vote(0, &["b-1"], None).await, Some(vec![10]));
        assert!(process.keeper.get_hold(&process, "earlier").await.is_ok());
        process.run_check(build_request("later", 1), Approved).await;
        world.skip_time(STEP_MS / 2);
        assert_eq!(process.cast_vote(0, &["b-1"], None).await, Some(vec![]));
    })
}

#[test]
fn claim_is_released_only_on_proof_and_otherwise_when_it_expires() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        process.place_claim(build_request("lost", 1)).await.unwrap();
        let orphan = process
            .place_claim(build_request("orphan", 10))
            .await
            .unwrap();
        let pruned = process
            .place_claim(build_request("pruned", 100))
            .await
            .unwrap();
        assert!(world.admit_job(&orphan) && world.admit_job(&pruned));
        world.shards.borrow_mut()[0].jobs.remove(&pruned.job_id);
        sleep_ms(TIMEOUT_MS - 500).await;
        assert_eq!(process.count_cents(0).await, Some(111));
        sleep_ms(3000).await;
        assert_eq!(process.count_cents(0).await, Some(110));
        world.end_job(&orphan, Declined);
        sleep_ms(2000).await;
        assert_eq!(process.count_cents(0).await, Some(100));
        sleep_ms(HOUR_MS - 10_000).await;
        assert_eq!(process.count_cents(0).await, Some(100));
        sleep_ms(100_000).await;
        assert_eq!(process.count_cents(0).await, Some(0));
        assert_eq!(world.shards.borrow()[0].table.byte_count, 0);
    })
}

#[test]
fn funded_hold_outlasts_its_expiry_and_every_disk_until_its_loan_is_booked() {
    run_world(0, 2, 2, async |world| {
        let (first, ttl_ms) = (world.get_process(0), 5000);
        let request = Request {
            ttl_ms,
            ..build_request("h-1", 700)
        };
        first.run_check(request, Approved).await;
        let keeper = &first.keeper;
        keeper
            .fund_hold(&first, "h-1", Some("mistyped"), None)
            .await
            .unwrap();
        let hold = keeper
            .fund_hold(&first, "h-1", Some("L-1"), None)
            .await
            .unwrap();
        assert!(
            keeper
                .fund_hold(&first, "h-1", Some("L-1"), None)
                .await
                .unwrap()
                == hold
        );
        assert_eq!(
            keeper.delete_hold(&first, "h-1", false, None).await,
            Err(HoldError::Funded)
        );
        assert_eq!(
            first.place_claim(request).await.err(),
            Some(HoldError::Funded)
        );
        sleep_ms(200_000).await;
        (0..2).for_each(|index| world.replace_file(index, Vec::new()));
        assert_eq!(world.get_process(1).count_cents(1).await, Some(700));

        world.book_loan("L-1");
        assert_eq!(world.get_process(0).count_cents(0).await, Some(0));
        sleep_ms(2000).await;
        // The loan is paid off, and the hold must not return.
        world.booked_loans.borrow_mut().clear();
        world.replace_file(1, Vec::new());
        let second = world.get_process(1);
        assert_eq!(second.count_cents(0).await, Some(0));
        assert!(second.keeper.get_hold(&second, "h-1").await == Err(HoldError::NotFound));
        second.run_check(request, Approved).await;
    })
}

#[test]
fn deletion_is_idempotent_and_frees_the_id() {
    run_world(0, 2, 1, async |world| {
        let [first, second] = [0, 1].map(|index| world.get_process(index));
        let delete_hold =
            async |force| second.keeper.delete_hold(&second, "h-1", force, None).await;
        assert_eq!(delete_hold(false).await, Err(HoldError::NotFound));
        first.run_check(build_request("h-1", 700), Approved).await;
        assert_eq!(
            [delete_hold(false).await, delete_hold(false).await],
            [Ok(()); 2]
        );
        assert_eq!(first.count_cents(0).await, Some(0));
        assert!(
            first.keeper.fund_hold(&first, "h-1", Some("L"), None).await
                == Err(HoldError::NotFound)
        );
        first.run_check(build_request("h-1", 20), Approved).await;
        first
            .keeper
            .fund_hold(&first, "h-1", Some("L"), None)
            .await
            .unwrap();
        assert_eq!(second.count_cents(0).await, Some(20));
        assert_eq!(delete_hold(true).await, Ok(()));
        assert_eq!(first.count_cents(0).await, Some(0));
    })
}

#[test]
fn change_of_the_id_schemes_hides_no_hold() {
    run_world(0, 1, 1, async |world| {
        let process = world.get_process(0);
        for (hold_id, id, cents) in [("h-1", "123-45-6789", 1), ("h-2", "12/34/567.89", 10)] {
            let request = Request {
                borrower_ids: &[id],
                ..build_request(hold_id, cents)
            };
            process.run_check(request, Approved).await;
        }
        *world.schemes.borrow_mut() = IdSchemes::from_templates(&["999-99-9999"]).unwrap();
        assert_eq!(
            process.cast_vote(0, &["123-45-6789"], None).await,
            Some(vec![1, 10])
        );
    })
}

#[test]
fn neither_a_shard_nor_a_disk_has_plaintext_and_no_shard_sees_a_verdict() {
    let tables = [Approved, Declined].map(|outcome| {
        run_world(0, 1, 1, async |world| {
            let request = Request {
                borrower_ids: &["secret-borrower"],
                ..build_request("secret-hold", 700)
            };
            world.get_process(0).run_check(request, outcome).await;
            sleep_ms(10_000).await;
            let table = world.shards.borrow()[0].table.clone();
            let entries = table
                .entries
                .values()
                .map(|entry| entry.1.ciphertext.to_vec());
            for bytes in entries.chain([world.agents.borrow()[0].file.clone()]) {
                assert!(!bytes.is_empty() && !bytes.windows(6).any(|window| window == b"secret"));
            }
            mask_outcomes(&table)
        })
    });
    assert_eq!(tables[0].entries.size(), 1);
    assert_eq!(tables[0], tables[1]);
}

#[test]
fn hold_counts_after_the_template_of_its_spelling_is_removed() {
    for (former_templates, submitted, templates, id, other_id) in [
        (
            &["9{9}", "cust-9{9}"][..],
            "cust-123456789",
            &["9{9}"][..],
            "123456789",
            "123456780",
        ),
        (
            &["9{9}", "cust-9{9}"],
            "123456789",
            &["cust-9{9}"],
            "cust-123456789",
            "cust-123456780",
        ),
        (
            &["cust-A{2}9{4}"],
            "cust-AB0012",
            &["id/A{2}9{6}"],
            "id/AB000012",
            "id/CD000012",
        ),
    ] {
        run_world(0, 1, 1, async |world| {
            let process = world.get_process(0);
            *world.schemes.borrow_mut() = IdSchemes::from_templates(former_templates).unwrap();
            let request = Request {
                borrower_ids: &[submitted],
                ..build_request("h-1", 700)
            };
            process.run_check(request, Approved).await;
            *world.schemes.borrow_mut() = IdSchemes::from_templates(templates).unwrap();
            assert_eq!(
                process.cast_vote(0, &[id], None).await,
                Some(vec![700]),
                "{id}"
            );
            assert_eq!(
                process.cast_vote(0, &[other_id], None).await,
                Some(vec![]),
                "{id}"
            );
        })
    }
}

#[test]
fn length_of_an_entry_does_not_depend_on_the_amounts() {
    for length in 1..160 {
        let byte_counts = [1, 1 << 40].map(|cents| {
            run_world(0, 1, 1, async |world| {
                let (process, hold_id) = (world.get_process(0), "h".repeat(length));
                let submission = process.place_claim(build_request(&hold_id, cents)).await;
                submission.unwrap().write.entry.ciphertext.len()
            })
        });
        assert_eq!(byte_counts[0], byte_counts[1], "{length}");
    }
}
