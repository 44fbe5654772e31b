//! A shard admits no contribution from a replaced book, whatever the submitter sends.

use bulwark_messages::ledger_api::{BankRequest, BankResponse};
use bulwark_types::{
    book::{BookClaim, BookReport, NewestBook},
    ids::BankId,
    job::SealedInput,
    time::Timestamp,
};

use crate::support::{
    client::{BANK, Client, expect_variant},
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
async fn submitter_cannot_use_a_contribution_from_a_replaced_book() {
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
    let mut job = client.build_job(0, 60_000).await;
    for (claim, is_current) in [
        (build_claim(1, 1), false),
        (build_claim(2, 2), false),
        (build_claim(2, 1), true),
    ] {
        job.contributions[3] = SealedInput(claim.encode_prefix().into());
        let response = wait_until(async || {
            client.send_report(Vec::new()).await;
            let response = client.submit_as_bank(BANK, job.clone()).await;
            (!matches!(response, BankResponse::Overloaded { .. })).then_some(response)
        })
        .await;
        if is_current {
            expect_variant!(response, BankResponse::Job);
            continue;
        }
        assert_eq!(
            expect_variant!(response, BankResponse::OutdatedBooks),
            [LENDER]
        );

        // The replicas have the inputs by now, but not under a manifest that omits the claim.
        let mut request = bulwark_ledger::testing::build_submit_request(&job);
        if let BankRequest::Submit {
            job, stored_mask, ..
        } = &mut request
        {
            std::sync::Arc::make_mut(job).book_claims[3] = None;
            *stored_mask = 0b11111;
        }
        let response = client.call_as_bank(BANK, request).await;
        assert!(
            matches!(
                response,
                BankResponse::MissingCopies { .. } | BankResponse::Overloaded { .. }
            ),
            "{response:?}"
        );
    }
}
