//! A shard admits no contribution from a replaced book, whatever an agent votes.

use std::time::{Duration, Instant};

use bulwark_messages::{
    batch_api::Vote,
    ledger_api::{BOOK_POLL_WAIT_MS, BankRequest, BankResponse, LedgerRequest, LedgerResponse},
};
use bulwark_types::{
    book::{BookClaim, BookReport, NewestBook},
    ids::{AgentId, BankId, NodeId, ShardId},
    time::Timestamp,
};

use crate::support::{
    Shard,
    client::{Client, expect_variant},
    wait_until,
};

const LENDER: BankId = BankId(3);

fn build_claim(as_of_ms: u64, digest_byte: u8) -> BookClaim {
    BookClaim {
        as_of: Timestamp(as_of_ms),
        digest: [digest_byte; 6],
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vote_from_a_replaced_book_admits_no_job() {
    let client = Client::create().await;
    let newest = Some(NewestBook {
        claim: build_claim(2, 1),
        key_id: 1,
    });
    let report = BookReport {
        newest,
        ..BookReport::default()
    };
    (client.call_as_bank(
        LENDER,
        BankRequest::ExchangeBook {
            report: report.into(),
            known_status: None,
        },
    ))
    .await;
    let submit_job = async |edit_vote: fn(&mut Vote)| {
        (client.shard.batch_network.vote_edits.lock()).insert(LENDER.into(), edit_vote);
        (client.submit_until_decided(&client.build_job(0, 3000).await)).await
    };
    let check_claims = async {
        for response in [
            submit_job(|vote| vote.book_claim = Some(build_claim(1, 1))).await,
            submit_job(|vote| vote.book_claim = Some(build_claim(2, 2))).await,
        ] {
            let reason = expect_variant!(response, BankResponse::Unavailable);
            assert!(reason.contains("the book of bank-03"), "{reason}");
        }
        let response = submit_job(|vote| vote.book_claim = Some(build_claim(2, 1))).await;
        expect_variant!(response, BankResponse::Job);
    };
    tokio::select! {
        () = check_claims => {}
        never = client.renew_leases_forever() => match never {},
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn adopted_shard_admits_no_book_until_every_agent_has_reported_its_own() {
    for is_adopted in [false, true] {
        let shard = Shard::create_with_record(|record| record.is_adopted = is_adopted).await;
        shard.add_agent(LENDER);
        // The second agent has a book that the first one's has replaced, and starts first.
        for (index, as_of_ms, expected) in [(1, 1, !is_adopted), (0, 2, true)] {
            let claim = build_claim(as_of_ms, 1);
            let report = BookReport {
                newest: Some(NewestBook { claim, key_id: 1 }),
                has_own_book: true,
                ..BookReport::default()
            };
            let request = BankRequest::ExchangeBook {
                report: report.into(),
                known_status: None,
            };
            let agent = NodeId::Agent(AgentId {
                bank: LENDER,
                index,
            });
            let response =
                shard.send_request(agent, LedgerRequest::Bank(Default::default(), request));
            let response = expect_variant!(response.await, LedgerResponse::Bank);
            let status = expect_variant!(response, BankResponse::BookStatus);
            assert_eq!(
                (status.newest, status.is_confirmed),
                (report.newest, expected)
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_record_ends_an_open_exchange() {
    let client = Client::create().await;
    let exchange_book = async |known_status| {
        let request = BankRequest::ExchangeBook {
            report: Box::default(),
            known_status: Option::map(known_status, Box::new),
        };
        expect_variant!(
            client.call_as_bank(LENDER, request).await,
            BankResponse::BookStatus
        )
    };
    let next_shard = std::cell::Cell::new(1);
    // A busy machine can delay one answer until the poll's timeout.
    wait_until(async || {
        let (known_status, target) = (
            exchange_book(None).await,
            ShardId(next_shard.replace(next_shard.get() + 1)),
        );
        let move_slots = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            client.shard.install_revision(|_, record| {
                let result = (record.slots).rebalance_slots(
                    &[(target, 1)].into(),
                    &[target].into(),
                    record.revision,
                );
                result.expect("a valid move");
            });
            client.get_directory().await
        };
        let started_at = Instant::now();
        let (status, _) = tokio::join!(exchange_book(Some(known_status)), move_slots);
        let is_prompt = started_at.elapsed() < Duration::from_millis(BOOK_POLL_WAIT_MS.into());
        (is_prompt && status.used_shards.contains(&target)).then_some(())
    })
    .await;
}
