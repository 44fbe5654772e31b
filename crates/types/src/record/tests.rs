use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    ids::NodeId,
    keys::RootSecret,
    slot_table::ForwardingRule,
    testing::{build_first_record, generate_topology, revise_record},
};

const BANK: BankId = BankId(4);

fn create_cluster() -> (Topology, RootSecret, SignedRecord) {
    let (topology, secrets) = generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1));
    let record = build_first_record(&topology);
    let secret = secrets[&NodeId::Agent(BANK.into())].clone();
    (topology, secret, record)
}

fn change_fee(record: &SignedRecord, fee_cents: u64) -> SignedRecord {
    revise_record(record, |next| next.settings.fee_cents = fee_cents)
}

#[test]
fn file_survives_an_editor_and_no_change_of_content() {
    let (_, _, record) = create_cluster();
    let text = record.to_json();
    let saved_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(SignedRecord::from_json(&saved_text), Ok(record));
    assert_eq!(
        SignedRecord::from_json(&text.replace("\"fee_cents\": 25", "\"fee_cents\": 26")),
        Err(RecordError::InvalidSignature)
    );
    let truncated = SignedRecord::from_json(&text[..text.len() / 2]);
    assert!(matches!(truncated, Err(RecordError::Malformed(_))));
}

#[test]
fn successor_may_skip_revisions_and_never_changes_branch() {
    let (_, _, first) = create_cluster();
    let (left, right) = (change_fee(&first, 1), change_fee(&first, 2));
    let later = change_fee(&left, 3);
    assert_eq!(first.select_newer(&later), Ok(&later));
    assert_eq!(later.select_newer(&first), Ok(&later));
    for (held, other) in [(&left, &right), (&right, &later), (&later, &right)] {
        let result = held.select_newer(other);
        assert!(matches!(result, Err(RecordError::Fork { .. })));
    }
    let merged = revise_record(&later, |next| {
        next.abandoned_records.insert(right.get_id().digest);
    });
    assert_eq!(right.select_newer(&merged), Ok(&merged));
    assert!(!merged.includes_record(right.get_id()));
}

#[test]
fn record_of_another_cluster_or_key_is_refused() {
    let (_, _, first) = create_cluster();
    let foreign = revise_record(&first, |next| next.cluster_id = ClusterId([9; 16]));
    let result = foreign.check_successor(&first);
    assert!(matches!(result, Err(RecordError::OtherCluster { .. })));
    let (key, mut next) = (AuthorityKey::derive(b"other"), first.build_successor(2));
    next.authority_keys.insert(key.get_public_key());
    assert_eq!(
        key.sign_record(next).unwrap().check_key(&first),
        Err(RecordError::UnknownKey(key.get_public_key()))
    );
}

#[test]
fn successor_rewrites_no_history() {
    let (_, _, first) = create_cluster();
    let held = revise_record(&first, |next| {
        next.group_keys.insert(GroupId(0), PublicKey([1; 32]));
    });
    let changes: [fn(&mut ClusterRecord); 5] = [
        |next| next.group_keys = [(GroupId(0), PublicKey([2; 32]))].into(),
        |next| next.members.retain(|&bank, _| bank != BANK),
        |next| next.members.get_mut(&BANK).unwrap().role = MemberRole::Inactive,
        |next| next.policies.get_mut("default").unwrap().version -= 1,
        |next| next.is_adopted = true,
    ];
    for change in changes {
        let result = revise_record(&held, change).check_successor(&held);
        assert!(matches!(result, Err(RecordError::RewrittenHistory(_))));
    }
}

#[test]
fn former_lender_is_asked_until_the_operators_approve() {
    let (topology, _, first) = create_cluster();
    let record = revise_record(&first, |next| next.set_role(BANK, MemberRole::Inactive));
    assert!(record.list_asked_banks(1, &topology).contains(&BANK));
    assert!(!record.list_asked_banks(2, &topology).contains(&BANK));
}

#[test]
fn only_the_banks_own_current_statement_takes_it_out_of_checks() {
    let (topology, secret, first) = create_cluster();
    let declare = |record: &SignedRecord, statement: &NoBookStatement| {
        revise_record(record, |next| {
            next.set_role(BANK, MemberRole::InquiryOnly(statement.clone()))
        })
    };
    let is_asked = |record: &SignedRecord| record.list_asked_banks(1, &topology).contains(&BANK);
    let other_secret = RootSecret::generate(&mut ChaCha8Rng::seed_from_u64(2));
    let forged = NoBookStatement::sign(&first, BANK, &other_secret);
    assert!(is_asked(&declare(&first, &forged)));

    let statement = NoBookStatement::sign(&first, BANK, &secret);
    let inquiry_only = declare(&first, &statement);
    assert!(!is_asked(&inquiry_only));
    let lender = revise_record(&inquiry_only, |next| {
        next.set_role(BANK, MemberRole::Lender)
    });
    assert!(is_asked(&declare(&lender, &statement)));
}

#[test]
fn shard_refuses_the_adoption_of_an_outdated_or_foreign_copy() {
    let (shard, target) = (ShardId(0), ShardId(1));
    let rule = ForwardingRule {
        target,
        share_ppm: 500_000,
    };
    let current = LoggedFacts {
        group_keys: [(GroupId(0), PublicKey([1; 32]))].into(),
        policy_versions: [("default".into(), 7)].into(),
        forwarding_rules: vec![rule],
        ..LoggedFacts::default()
    };
    let adopt_copy = |record: &SignedRecord, facts: &LoggedFacts| {
        let facts = [(shard, facts.clone()), (target, LoggedFacts::default())];
        revise_record(record, |next| next.adopt_facts(&facts.into()).unwrap())
    };
    let (_, _, first) = create_cluster();
    let [mut without_rule, mut without_policy, mut foreign] = [(); 3].map(|()| current.clone());
    without_rule.forwarding_rules.clear();
    without_policy.policy_versions.clear();
    foreign.group_keys.insert(GroupId(0), PublicKey([2; 32]));
    assert_eq!(
        adopt_copy(&first, &foreign).check_logged_facts(shard, &current),
        Err(AdoptionError::OtherGroupKey(GroupId(0)))
    );
    for outdated in [without_rule, without_policy] {
        let record = adopt_copy(&first, &outdated);
        let result = record.check_logged_facts(shard, &current);
        assert!(matches!(result, Err(AdoptionError::OutdatedCopy(_))));
        let repaired = adopt_copy(&record, &current);
        assert_eq!(repaired.check_successor(&record), Ok(()));
        assert_eq!(repaired.check_logged_facts(shard, &current), Ok(()));
    }
}

#[test]
fn adoption_needs_a_rule_for_each_shard_with_jobs() {
    let (shard, target) = (ShardId(0), ShardId(1));
    let rule = ForwardingRule {
        target,
        share_ppm: 500_000,
    };
    let mut record = create_cluster().2.build_successor(2);
    let target_facts = LoggedFacts {
        has_jobs: true,
        ..LoggedFacts::default()
    };
    let mut facts = BTreeMap::from([(target, target_facts)]);
    assert_eq!(
        record.adopt_facts(&facts),
        Err(AdoptionError::MissingShard(shard))
    );
    facts.insert(shard, LoggedFacts::default());
    assert_eq!(
        record.adopt_facts(&facts),
        Err(AdoptionError::UnreachableJobs(target))
    );
    facts.get_mut(&target).unwrap().rule_copies = [(shard, (0, rule))].into();
    record.adopt_facts(&facts).unwrap();
    assert!(record.slots.has_forwarding_rules(shard, &[rule]));
}
