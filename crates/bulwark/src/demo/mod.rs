//! `bulwark demo`: sample checks on a small cluster of real processes, step by step.

mod loan_desk;
mod samples;
mod stacking;

use std::time::Instant;

use anyhow::{Context, anyhow};
use bulwark_deploy::{ClusterOptions, LocalCluster};
use bulwark_types::{
    ids::{BankId, NodeId, WorkerId},
    receipt::ReceiptState,
    topology::Topology,
};

use self::{
    loan_desk::{CallbackServer, LoanDesk, VerifiedCheck},
    samples::{APPLICATION, OUTAGE_SAMPLE, SAMPLES, Sample},
};
use crate::{checks::describe_verdict, runtime};

const SUBMITTER: BankId = BankId(0);

pub async fn run_demo() -> anyhow::Result<()> {
    let termination = runtime::listen_for_termination()?;
    let directory = tempfile::Builder::new().prefix("bulwark-demo-").tempdir()?;
    let positions_directory = directory.path().join("positions");
    samples::write_positions(&positions_directory)?;
    let callbacks = CallbackServer::start().await?;
    let options = ClusterOptions {
        positions_directory: Some(positions_directory),
        callback_urls: [(SUBMITTER, callbacks.url.clone())].into(),
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::create(&directory.path().join("cluster"), &options)?;
    let result = tokio::select! {
        result = run_samples(&cluster, callbacks) => Some(result),
        () = termination => None,
    };
    cluster.stop().await;
    result
        .ok_or_else(|| anyhow!("interrupted"))?
        .with_context(|| {
            format!(
                "the demo failed; its logs are in {}",
                directory.keep().display()
            )
        })
}

async fn run_samples(cluster: &LocalCluster, callbacks: CallbackServer) -> anyhow::Result<()> {
    let topology = cluster.get_topology();
    println!(
        "Starting {}, each a process of its own.",
        runtime::describe_topology(&topology)
    );
    let start = Instant::now();
    runtime::start_cluster(cluster).await?;
    println!(
        "Ready after {:.1} s: each group has generated its signing key and a stock of triples.",
        start.elapsed().as_secs_f64()
    );
    let mut desk =
        LoanDesk::connect(cluster.get_manifest().get_bank(SUBMITTER)?, callbacks).await?;

    let [first_sample, other_samples @ ..] = &SAMPLES;
    print_inputs(first_sample);
    let policy: serde_json::Value = desk.client.fetch_json("/v1/policies/default").await?;
    let check = desk.run_check(first_sample).await?;
    print_evaluation(&check, &topology, &policy);

    let victim = NodeId::Worker(WorkerId {
        group: check.payload.group,
        member: 0,
    });
    cluster.kill_process(victim)?;
    println!("\nMore checks, after killing {victim} with SIGKILL:");
    for sample in other_samples {
        let check = desk.run_check(sample).await?;
        println!(
            "   {:<6}{:<29}{} in {} ms",
            sample.borrower_id,
            sample.description,
            describe_verdict(&sample.expected_verdict),
            check.callback_latency.as_millis()
        );
    }
    println!("\nAll {} verdicts are right and verified.", SAMPLES.len());

    show_stacking(cluster).await?;

    let lender = OUTAGE_SAMPLE.positions[0].bank;
    cluster.kill_process(NodeId::Agent(lender.into()))?;
    println!("\nOne more, after killing the agent of {lender}:");
    desk.run_check(&OUTAGE_SAMPLE).await?;
    println!(
        "   {:<6}{:<29}{}",
        OUTAGE_SAMPLE.borrower_id,
        OUTAGE_SAMPLE.description,
        describe_verdict(&OUTAGE_SAMPLE.expected_verdict)
    );
    println!("   The receipt names {lender} as missing, so its debt does not count as zero.");
    println!("For a cluster of your own, run: bulwark up --directory cluster");
    Ok(())
}

async fn show_stacking(cluster: &LocalCluster) -> anyhow::Result<()> {
    let (manifest, application) = (cluster.get_manifest(), stacking::build_application());
    println!(
        "\n{} earns {} a month, and asks {} banks for {} each, at {} a month. No book has these loans yet.",
        stacking::BORROWER_ID,
        format_dollars(application.monthly_income_cents),
        stacking::BANKS.len(),
        format_dollars(application.requested_amount_cents),
        format_dollars(application.monthly_payment_cents),
    );
    stacking::apply_at_banks(&manifest, false).await?;
    println!(
        "   As quotes, all are approved. As applications, each places a hold that every other check counts:"
    );
    for (bank, verdict) in stacking::BANKS
        .iter()
        .zip(stacking::apply_at_banks(&manifest, true).await?)
    {
        println!("   {bank}  {}", describe_verdict(&verdict));
    }
    println!(
        "   The stacking is caught. No verdict shows which bank approved, or that the debt is a hold."
    );
    Ok(())
}

fn print_inputs(sample: &Sample) {
    println!(
        "\n1. {} earns {} a month, and asks {SUBMITTER} for {} at {} a month.",
        sample.borrower_id,
        format_dollars(APPLICATION.monthly_income_cents),
        format_dollars(APPLICATION.requested_amount_cents),
        format_dollars(APPLICATION.monthly_payment_cents),
    );
    println!("   The loan desk posts that to its own bank's agent, which asks every bank.");
    println!(
        "\n2. Each bank splits its position into five shares, and encrypts each share to one worker."
    );
    for position in sample.positions {
        println!(
            "   {} is owed {} at {} a month, which only it knows.",
            position.bank,
            format_dollars(position.balance_cents),
            format_dollars(position.monthly_payment_cents)
        );
    }
    println!("   The other banks have no record and share zeros, which look the same.");
}

fn print_evaluation(check: &VerifiedCheck, topology: &Topology, policy: &serde_json::Value) {
    let VerifiedCheck {
        document, payload, ..
    } = check;
    println!("\n3. A majority of the ledger's replicas saves the job, and holds the fee.");
    println!(
        "   202 after {} ms: job {}, deadline {}",
        check.acknowledgement_latency.as_millis(),
        document.job_id,
        document.deadline
    );

    let members = &topology.groups[&payload.group].members;
    let operators = members
        .each_ref()
        .map(|member| member.operator.to_string())
        .join(", ");
    println!(
        "\n4. Group {} ({operators}) evaluates the policy on shares:",
        payload.group
    );
    println!(
        "   debt to income, exposure and {} stress scenarios, in at least {} multiplication triples.",
        policy["scenarios"].as_array().map_or(0, Vec::len),
        policy["triple_count"]
    );
    if let ReceiptState::Succeeded { masked_verdict, .. } = payload.state {
        println!(
            "   The workers see only the masked verdict {}, and three of them sign it.",
            hex::encode(masked_verdict)
        );
    }

    println!(
        "\n5. The callback reaches the loan desk after {} ms.",
        check.callback_latency.as_millis()
    );
    println!(
        "   The webhook signature is valid, and so is the receipt under the key of group {}.",
        payload.group
    );
    if let Some(verdict) = &document.verdict {
        println!(
            "   {SUBMITTER}'s key unmasks the verdict: {}",
            describe_verdict(verdict)
        );
    }
}

/// Formats whole dollars with thousands separators.
fn format_dollars(cents: u64) -> String {
    format!("${}", indicatif::HumanCount(cents / 100))
}
