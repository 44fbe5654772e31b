//! A shard admits no contribution from a replaced book, whatever an agent votes.

use bulwark_messages::{
    batch_api::Vote,
    ledger_api::{BankRequest, BankResponse},
};
use bulwark_types::{
    book::{BookClaim, BookReport, NewestBook},
    ids::BankId,
    time::Timestamp,
};

use crate::support::client::{Client, expect_variant};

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
            report,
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
