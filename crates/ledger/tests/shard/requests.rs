//! The life of a job, authorization and validation.

use bulwark_ledger::testing::{build_job_id, build_report};
use bulwark_messages::batch_api::CheckSubmission;
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, GroupRequest, JobState, LedgerRequest, LedgerResponse,
};
use bulwark_types::{
    ids::{BankId, Digest, GroupId, NodeId, ReplicaId, ShardId, WorkerId},
    job::JobHeader,
    time::Timestamp,
};

use futures::future::join_all;

use crate::support::{
    client::{BANK, Client, WORKER, expect_variant},
    signer::Signer,
    wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn job_is_charged_once_and_visible_to_its_bank_only() {
    let client = Client::create().await;
    let mut retry = client.build_job(0, 60_000).await;
    client.submit_until_decided(&retry).await;
    let (polled, ()) = tokio::join!(client.get_job(BANK, 0, 60_000), client.run_jobs(0..1));
    let record = expect_variant!(polled, BankResponse::Job);
    client.check_history(1).await;

    // The retry's deadline has passed, so admission would refuse it.
    let edit_header = |job: &mut CheckSubmission, edit: fn(&mut JobHeader)| {
        job.header.job_id = job.header.get_submission_id();
        edit(&mut job.header);
        job.header.assign_unique_id();
    };
    edit_header(&mut retry, |header| {
        header.deadline = header.deadline.subtract_ms(60_000)
    });
    let response = client.submit_as_bank(BANK, retry.clone()).await;
    assert_eq!(expect_variant!(response, BankResponse::Job), record);
    edit_header(&mut retry, |header| {
        header.request_digest = Digest::default()
    });
    let response = client.submit_as_bank(BANK, retry).await;
    assert!(matches!(response, BankResponse::Conflict));

    assert!(matches!(
        client.get_job(BankId(1), 0, 0).await,
        BankResponse::NotFound
    ));
    assert_eq!(client.poll_callbacks(BankId(1)).await, []);
    let ids = client.list_callback_ids(BANK).await;
    client.acknowledge_callbacks(BankId(1), &ids).await;
    assert_eq!(client.poll_callbacks(BANK).await, [(1, record.clone())]);
    client.acknowledge_callbacks(BANK, &ids).await;
    assert_eq!(client.poll_callbacks(BANK).await, []);
    client
        .call_as_bank(BANK, BankRequest::Redeliver(build_job_id(0)))
        .await;
    assert_eq!(client.poll_callbacks(BANK).await[0], (2, record));
    client.check_history(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrongly_signed_job_expires_without_further_requests() {
    let client = Client::create().await;
    let deadline = client.submit_job(0, 1500).await.header.deadline;
    let leases = client.list_leases().await;
    let completions = leases
        .iter()
        .flat_map(|lease| Signer::new(2).complete_lease(lease));
    client.send_report(completions.collect()).await;
    let (_, record) = wait_until(async || client.poll_callbacks(BANK).await.pop()).await;
    assert!(
        matches!(record.state, JobState::Expired { decided_at } if decided_at >= deadline.subtract_ms(100))
    );
    let account = client.get_account().await;
    assert_eq!(
        (
            account.held_count,
            account.charged_count,
            account.refunded_count
        ),
        (0, 0, 1)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_read_after_the_cutoff_returns_a_live_job() {
    let client = Client::create().await;
    let cutoff = client
        .submit_job(0, 600)
        .await
        .header
        .deadline
        .subtract_ms(100);
    loop {
        let read_time = client.get_directory().await.ledger_time;
        match expect_variant!(client.get_job(BANK, 0, 0).await, BankResponse::Job).state {
            JobState::Expired { .. } => return,
            state => assert!(read_time < cutoff, "{state:?} at {read_time}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_submissions_save_nothing() {
    let client = Client::create().await;
    type Edit = fn(&mut CheckSubmission);
    let edits: [(&str, Edit); 11] = [
        ("cannot submit as", |job| job.header.submitter = BankId(1)),
        ("contributors has 0", |job| {
            job.header.contributors.clear();
            job.borrower.wrapped_keys.clear()
        }),
        ("ascending", |job| job.header.contributors.reverse()),
        ("not a member bank", |job| {
            job.header.contributors[4] = BankId(99)
        }),
        ("neither candidates", |job| {
            job.header.candidates.push(GroupId(0))
        }),
        ("timeout_ms is 0", |job| job.timeout_ms = 0),
        ("deadline", |job| job.header.deadline = Timestamp(u64::MAX)),
        ("policy_directory", |job| {
            job.header.policy_digest = Digest::default()
        }),
        ("request has 0 bytes", |job| job.request.0.clear()),
        ("one wrapped key", |job| _ = job.borrower.wrapped_keys.pop()),
        ("borrower is too long", |job| {
            job.borrower.borrower.0 = vec![0; 1 << 16].into()
        }),
    ];
    for (expected_text, edit) in edits {
        let mut job = client.build_job(0, 30_000).await;
        edit(&mut job);
        let reason = client.expect_rejection(job).await;
        assert!(reason.contains(expected_text), "{reason}");
    }
    client.send_report(Vec::new()).await;
    let mut late = client.build_job(0, 100).await;
    late.timeout_ms = 3000;
    assert!(matches!(
        client.submit_as_bank(BANK, late).await,
        BankResponse::Overloaded { .. }
    ));
    assert_eq!(client.get_directory().await.totals.admitted_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_of_another_role_are_rejected() {
    let client = Client::create().await;
    let replica = NodeId::Ledger(ReplicaId {
        shard: ShardId(0),
        replica: 1,
    });
    let foreign_worker = NodeId::Worker(WorkerId {
        group: GroupId(9),
        member: 0,
    });
    let bank_request = LedgerRequest::Bank(Default::default(), BankRequest::GetAccount);
    let group_request = LedgerRequest::Group(GroupRequest::Report(build_report(1, 0, 0, 1)));
    for (caller, request) in [
        (NodeId::Worker(WORKER), &bank_request),
        (replica, &bank_request),
        (NodeId::Agent(BankId(99).into()), &bank_request),
        (NodeId::Agent(BANK.into()), &group_request),
        (replica, &group_request),
        (foreign_worker, &group_request),
    ] {
        let response = client.shard.send_request(caller, request.clone()).await;
        assert!(
            matches!(response, LedgerResponse::Rejected(_)),
            "{caller}: {response:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listing_pages_by_sequence_and_time() {
    let client = Client::create().await;
    client.run_jobs(0..10).await;
    let first_end = client.get_directory().await.ledger_time;
    let second_start = wait_until(async || {
        Some(client.get_directory().await.ledger_time).filter(|&now| now > first_end)
    })
    .await;
    client.run_jobs(10..25).await;
    let all_jobs = client.list_jobs(0, Timestamp(0)).await;
    assert_eq!(client.list_jobs(0, second_start).await, all_jobs[10..]);
    assert_eq!(client.list_jobs(20, second_start).await, all_jobs[20..]);
    assert_eq!(client.list_jobs(u64::MAX, Timestamp(0)).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_ends_no_earlier_than_the_deadline_and_frees_the_job_id() {
    let client = Client::create().await;
    let deadline = client.submit_job(0, 6000).await.header.deadline;
    client.run_jobs(0..0).await;
    (client.acknowledge_callbacks(BANK, &client.list_callback_ids(BANK).await)).await;
    let set_retention = |seconds| client.shard.set_retention(seconds);
    set_retention(Some(1));
    wait_until(async || {
        client.send_report(Vec::new()).await;
        client
            .list_jobs(0, Timestamp(0))
            .await
            .is_empty()
            .then_some(())
    })
    .await;
    set_retention(None);
    assert!(client.get_directory().await.ledger_time >= deadline);
    assert!(matches!(
        client.get_job(BANK, 0, 0).await,
        BankResponse::NotFound
    ));
    assert_eq!(client.poll_callbacks(BANK).await, []);
    client.run_jobs(0..1).await;
    assert_eq!(client.list_jobs(0, Timestamp(0)).await[0].0, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_cannot_register_the_key_of_another() {
    let client = Client::create().await;
    let caller = "worker:1:0".parse().expect("a process name");
    let request = LedgerRequest::Group(GroupRequest::RegisterKey(client.signer.get_group_key()));
    let response = client.shard.send_request(caller, request).await;
    let reason = expect_variant!(response, LedgerResponse::Rejected);
    assert!(reason.contains("belongs to group 0"), "{reason}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listings_and_totals_wait_for_a_decision_whose_commit_is_slow() {
    let client = Client::create().await;
    let sleep_ms = |duration_ms| tokio::time::sleep(std::time::Duration::from_millis(duration_ms));
    client.submit_job(0, 1000).await;
    sleep_ms(800).await;
    let stall = client.shard.write_lock.write().await;
    sleep_ms(200).await;
    let end_stall = async {
        sleep_ms(100).await;
        drop(stall);
    };
    let (jobs, account, ()) = tokio::join!(
        client.list_jobs(0, Timestamp(0)),
        client.get_account(),
        end_stall
    );
    assert_eq!((jobs.len(), account.held_count), (1, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_jobs_beyond_the_backlog_are_refused() {
    let client = Client::create().await;
    let jobs = join_all((0..100).map(|number| client.build_job(number, 3000))).await;
    client.send_report(Vec::new()).await;
    let submissions = jobs.into_iter().map(|job| client.submit_as_bank(BANK, job));
    let responses = tokio::select! {
        responses = join_all(submissions) => responses,
        never = client.renew_leases_forever() => match never {},
    };
    let is_refused = |response: &&_| matches!(response, BankResponse::Overloaded { .. });
    // A group that has finished nothing gets three rows, and three more once those have expired.
    let refused_count = responses.iter().filter(is_refused).count();
    assert!((94..100).contains(&refused_count), "{refused_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_check_waits_while_the_only_group_has_stock_and_accepts_no_lease() {
    let client = Client::create().await;
    let job = client.build_job(0, 60_000).await;
    client.send_report_without_slots().await;
    let send_reports = async {
        for _ in 0..20 {
            client.send_report_without_slots().await;
            assert!(!client.get_directory().await.groups[0].is_available);
            assert!(client.list_leases().await.is_empty());
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        client.renew_leases_forever().await
    };
    let response = tokio::select! {
        response = client.submit_as_bank(BANK, job) => response,
        never = send_reports => match never {},
    };
    expect_variant!(response, BankResponse::Job);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_is_registered_only_once_three_members_have_sent_it() {
    let client = Client::create().await;
    let (forged, generated, group) = (Signer::new(2), Signer::new(3), GroupId(1));
    let vote = async |member, signer| {
        client
            .vote_for_key(WorkerId { group, member }, signer)
            .await
    };
    for (member, signer) in [
        (0, &forged),
        (0, &forged),
        (1, &forged),
        (0, &forged),
        (2, &generated),
        (3, &generated),
    ] {
        assert_eq!(vote(member, signer).await, None);
    }
    let expected = Some(generated.get_group_key());
    assert_eq!(vote(4, &generated).await, expected);
    assert_eq!(vote(2, &forged).await, expected);
}

/// A successor may have deleted the job, and admitted another under its key.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_without_a_majority_returns_no_terminal_job() {
    let client = Client::create().await;
    client.run_jobs(0..1).await;
    client.check_history(1).await;
    let leader = wait_until(async || client.shard.disconnect_followers()).await;
    let request = BankRequest::GetJob {
        job_id: build_job_id(0),
        wait_ms: 0,
    };
    let request = LedgerRequest::Bank(Default::default(), request);
    let response = (leader.handle_request(NodeId::Agent(BANK.into()), request)).await;
    assert!(
        matches!(response, LedgerResponse::NotLeader(_)),
        "{response:?}"
    );
}
