//! `bulwark authority`: certificates and revisions of the topology.

mod preconditions;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use bulwark_deploy::{
    Authority, DeployError, JoinRequest, Plan, ProcessDirectory, PublicBundle, RotationRequest,
    files, find_heir, list_successors,
};
use bulwark_types::{
    ids::{BankId, Digest, GroupId, NodeId, ShardId},
    policy::Policy,
    record::{KEY_SET_FILE, KeySetFile, MemberRole},
    time::Timestamp,
};

use bulwark_transport::certificates::CERTIFICATE_VALIDITY;

use self::preconditions::{
    StatusArguments, check_bank, check_import, check_no_import, check_policy, check_shards,
};
use crate::{
    adopt::{ShardCopy, adopt_cluster},
    runtime::describe_topology,
};

const SECONDS_PER_DAY: u64 = 24 * 3600;

#[derive(clap::Subcommand)]
pub enum AuthorityCommand {
    /// Create the CA, and the first topology from every process's join request.
    Create {
        #[command(flatten)]
        location: Location,
        /// The agreed plan. The requests must match its names, addresses, operators and shards.
        #[arg(long, value_name = "PLAN.toml")]
        plan: PathBuf,
        /// The join requests.
        #[arg(required = true, value_name = "REQUEST.json")]
        requests: Vec<PathBuf>,
    },
    /// Publish the first signed record of a stopped cluster that an earlier release created.
    Adopt {
        #[command(flatten)]
        location: Location,
        /// A stopped replica's data directory, or a backup of it, for each shard. The default is the replicas beside --directory.
        #[arg(value_name = "SHARD=DIR")]
        copies: Vec<ShardCopy>,
    },
    /// Continue from the newest published bundle, after the authority's directory was rolled back.
    Resync {
        #[command(flatten)]
        location: Location,
        /// An operator's copy of the newest bundle, over an authentic channel.
        #[arg(long, value_name = "DIR")]
        bundle: PathBuf,
    },
    /// Make an added bank a member. Run it once the bank's agent is ready.
    Activate {
        #[command(flatten)]
        location: Location,
        /// The bank, such as bank-60.
        bank: BankId,
        /// The bank's output of `bulwark declare-no-book`. It then submits checks, and none asks it.
        #[arg(long, value_name = "STATEMENT.json", group = "StatusArguments")]
        inquiry_only: Option<PathBuf>,
        #[command(flatten)]
        status: StatusArguments,
    },
    /// End a bank's membership, and keep its agents connected.
    Deactivate {
        #[command(flatten)]
        location: Location,
        /// The bank, such as bank-07.
        bank: BankId,
    },
    /// Add whole groups, banks, or further agents of a bank. A bank counts once it is activated.
    Add {
        #[command(flatten)]
        location: Location,
        /// The join requests of the new processes.
        #[arg(required = true, value_name = "REQUEST.json")]
        requests: Vec<PathBuf>,
    },
    /// Remove a bank that leaves. Checks no longer ask it, and its agents are refused.
    Remove {
        #[command(flatten)]
        location: Location,
        /// The bank, such as bank-07.
        bank: BankId,
    },
    /// Give one process a new identity and address. Its former identity is then refused.
    Replace {
        #[command(flatten)]
        location: Location,
        /// The join request of the replacement, or those of several agents of one bank.
        #[arg(required = true, value_name = "REQUEST.json")]
        requests: Vec<PathBuf>,
        /// Accept an agent with another root secret, after the bank has lost its own. The bank's earlier jobs become unreadable.
        #[arg(long)]
        accept_data_loss: bool,
        /// Record a loss that preceded the bank's present secret: a time by which every agent with the lost one had stopped, such as 2027-01-31T09:00:00Z.
        #[arg(long, value_name = "TIME", requires = "accept_data_loss", value_parser = parse_timestamp)]
        lost_secret_used_until: Option<Timestamp>,
    },
    /// Give the added shards their part of the new checks. Run it once they are ready.
    Rebalance {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        status: StatusArguments,
    },
    /// Give a shard's slots to the others, and have one of them import its jobs.
    RetireShard {
        #[command(flatten)]
        location: Location,
        /// The shard's number.
        shard: u16,
        /// The shard that imports the jobs. The default is the lowest other one.
        #[arg(long, value_name = "SHARD")]
        heir: Option<u16>,
        #[command(flatten)]
        status: StatusArguments,
    },
    /// Remove a retired shard's processes. With --force, its jobs are lost unless its heir has imported them.
    RemoveShard {
        #[command(flatten)]
        location: Location,
        /// The shard's number.
        shard: u16,
        #[command(flatten)]
        status: StatusArguments,
        /// With --force: data/jwks.json of an agent that ran until the shard stopped. It can be repeated. The default is the agents beside --directory.
        #[arg(long = "key-set", value_name = "FILE", requires = "force")]
        key_sets: Vec<PathBuf>,
    },
    /// Put a version of a policy in force. Run it once every process has the file.
    ActivatePolicy {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        status: StatusArguments,
        /// The file that the operators have installed.
        #[arg(value_name = "POLICY.json")]
        policy: PathBuf,
    },
    /// Declare a shard's next epoch, from the backup to which three of its operators have consented.
    RecoverShard {
        #[command(flatten)]
        location: Location,
        /// The shard's number.
        shard: u16,
        /// The outputs of `bulwark ledger consent`. The replicas of the first three start the epoch.
        #[arg(required = true, value_name = "CONSENT.json")]
        consents: Vec<PathBuf>,
        /// data/jwks.json of an agent that ran until the outage. It can be repeated. The default is the agents beside --directory.
        #[arg(long = "key-set", value_name = "FILE")]
        key_sets: Vec<PathBuf>,
        /// For a retired shard: a response to GET /v1/cluster from after the consents, which must show that the heir lacks a complete import.
        #[arg(long, value_name = "STATUS.json")]
        status: Option<PathBuf>,
        /// Skip that check. The heir discards its import, with every job that the backup lacks.
        #[arg(long, conflicts_with = "status")]
        force: bool,
    },
    /// Publish a plan's [settings].
    Configure {
        #[command(flatten)]
        location: Location,
        /// The agreed plan.
        #[arg(long, value_name = "PLAN.toml")]
        plan: PathBuf,
    },
    /// Record the fingerprint of a root secret that release b509b2b has rotated.
    PinRootSecret {
        #[command(flatten)]
        location: Location,
        /// The bank, such as bank-03.
        bank: BankId,
        /// The fingerprint that `bulwark check-upgrade` prints at that bank.
        fingerprint: Digest,
    },
    /// Stop giving a group new jobs. Its receipts keep verifying.
    Drain {
        #[command(flatten)]
        location: Location,
        /// The group's number.
        group: u16,
    },
    /// Make groups refresh their key shares, which makes the former shares useless.
    RefreshShares {
        #[command(flatten)]
        location: Location,
        /// The groups' numbers. The default is all groups.
        #[arg(value_name = "GROUP")]
        groups: Vec<u16>,
    },
    /// Give every process a new certificate for its present key.
    Renew {
        #[command(flatten)]
        location: Location,
        /// How long the certificates are valid, up to the CA's own expiry.
        #[arg(long, value_name = "DAYS", default_value_t = (CERTIFICATE_VALIDITY.as_secs() / SECONDS_PER_DAY) as u16, value_parser = clap::value_parser!(u16).range(1..))]
        valid_days: u16,
    },
    /// Replace the CA, TLS keys or banks' root secrets. Every process installs each step before the next.
    #[command(subcommand)]
    Rotate(RotationStep),
    /// Give a drained group jobs again.
    Resume {
        #[command(flatten)]
        location: Location,
        /// The group's number.
        group: u16,
    },
}

#[derive(clap::Subcommand)]
pub enum RotationStep {
    /// Step 1: processes also accept the next keys.
    Begin {
        #[command(flatten)]
        location: Location,
        /// Also create a new CA.
        #[arg(long, required_unless_present = "requests")]
        ca: bool,
        /// The requests from `bulwark rotate tls-key` and `bulwark rotate root-secret`.
        #[arg(value_name = "REQUEST.json")]
        requests: Vec<PathBuf>,
    },
    /// Step 2: processes use the next keys, and new certificates.
    Switch(Location),
    /// Step 3: processes refuse the former keys and CA, and close the connections that used them.
    Finish(Location),
}

#[derive(clap::Args)]
pub struct Location {
    /// The authority's directory. Operators install its public/ subdirectory.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

pub fn run_authority_command(command: AuthorityCommand) -> anyhow::Result<()> {
    use AuthorityCommand::*;

    let authority = match &command {
        Create {
            location,
            plan,
            requests,
        } => Authority::create(
            &location.directory,
            &Plan::load_for_new_cluster(plan)?,
            &load_requests(requests)?,
        )?,
        Add { location, .. }
        | Adopt { location, .. }
        | Resync { location, .. }
        | Activate { location, .. }
        | Deactivate { location, .. }
        | RecoverShard { location, .. }
        | Remove { location, .. }
        | Replace { location, .. }
        | Rebalance { location, .. }
        | RetireShard { location, .. }
        | RemoveShard { location, .. }
        | ActivatePolicy { location, .. }
        | Configure { location, .. }
        | PinRootSecret { location, .. }
        | Drain { location, .. }
        | RefreshShares { location, .. }
        | Renew { location, .. }
        | Rotate(
            RotationStep::Begin { location, .. }
            | RotationStep::Switch(location)
            | RotationStep::Finish(location),
        )
        | Resume { location, .. } => Authority::open(&location.directory)?,
    };
    // Concurrent commands run in turn, and each prints the fingerprint of its own revision.
    let lock = authority.lock_directory()?;
    if lock.has_finished_revision {
        print_revision(
            "finished an interrupted command, and published",
            &authority.bundle,
        )?;
    }
    match command {
        Create { .. } => {}
        Resync { bundle: path, .. } => authority.resync_bundle(&PublicBundle { path })?,
        Adopt { location, copies } => adopt_cluster(&location.directory, copies)?,
        Activate {
            bank,
            inquiry_only,
            status,
            ..
        } => {
            let (topology, record) = (
                authority.bundle.read_topology()?,
                authority.bundle.read_record()?,
            );
            status.check_status(|status| check_bank(status, &topology, &record, bank))?;
            let statement = inquiry_only.as_deref().map(files::read_json).transpose()?;
            authority.activate_bank(bank, statement)?
        }
        Deactivate { bank, .. } => authority.deactivate_bank(bank)?,
        Add { requests, .. } => authority.add_processes(&load_requests(&requests)?)?,
        Remove { bank, .. } => remove_bank(&authority, bank)?,
        Replace {
            requests,
            accept_data_loss,
            lost_secret_used_until,
            ..
        } => {
            let requests = load_requests(&requests)?;
            if lost_secret_used_until.is_none() {
                (requests.iter()).try_for_each(|request| {
                    check_root_secret(&authority, request, accept_data_loss)
                })?;
            }
            authority.replace_processes(&requests, lost_secret_used_until)?
        }
        Rebalance { status, .. } => rebalance_slots(&authority, &status)?,
        RetireShard {
            shard,
            heir,
            status,
            ..
        } => retire_shard(&authority, &status, ShardId(shard), heir.map(ShardId))?,
        RemoveShard {
            location,
            shard,
            status,
            key_sets,
        } => remove_shard(
            &authority,
            &location.directory,
            &status,
            ShardId(shard),
            key_sets,
        )?,
        ActivatePolicy { status, policy, .. } => {
            activate_policy(&authority, &status, &Policy::load(&policy)?)?
        }
        RecoverShard {
            location,
            shard,
            consents,
            key_sets,
            status,
            force,
        } => {
            if !force {
                let record = authority.bundle.read_record()?;
                check_no_import(status.as_deref(), &record, ShardId(shard))?;
            }
            let key_sets =
                load_key_sets(&authority, &location.directory, ShardId(shard), key_sets)?;
            recover_shard(&authority, ShardId(shard), &consents, &key_sets)?
        }
        Configure { plan, .. } => configure_settings(&authority, Plan::load(&plan)?)?,
        RefreshShares { groups, .. } => {
            authority.refresh_key_shares(&Vec::from_iter(groups.into_iter().map(GroupId)))?
        }
        Renew { valid_days, .. } => authority
            .renew_certificates(Duration::from_secs(u64::from(valid_days) * SECONDS_PER_DAY))?,
        Rotate(RotationStep::Begin { ca, requests, .. }) => {
            let requests = requests.iter().map(|path| RotationRequest::load(path));
            authority.begin_rotation(&requests.collect::<Result<Vec<_>, _>>()?, ca)?
        }
        Rotate(RotationStep::Switch(_)) => authority.switch_rotation()?,
        Rotate(RotationStep::Finish(_)) => authority.finish_rotation()?,
        PinRootSecret {
            bank, fingerprint, ..
        } => authority.pin_root_secret(bank, fingerprint)?,
        Drain { group, .. } => authority.set_group_draining(GroupId(group), true)?,
        Resume { group, .. } => authority.set_group_draining(GroupId(group), false)?,
    }
    print_revision("published", &authority.bundle)
}

/// Reads the key sets at `paths`, or else those of the agents beside the authority's `directory`. Fails without
/// any, unless the record has the key of each group of `shard`.
fn load_key_sets(
    authority: &Authority,
    directory: &Path,
    shard: ShardId,
    mut paths: Vec<PathBuf>,
) -> anyhow::Result<Vec<KeySetFile>> {
    let (topology, record) = (
        authority.bundle.read_topology()?,
        authority.bundle.read_record()?,
    );
    if paths.is_empty() {
        paths.extend(topology.list_agents().filter_map(|agent| {
            let process = ProcessDirectory::new(&directory.join(".."), NodeId::Agent(agent));
            let data_directory = process.find_data_directory(&process.read_config().ok()?.node);
            Some(data_directory.join(KEY_SET_FILE)).filter(|path| path.exists())
        }));
    }
    anyhow::ensure!(
        !paths.is_empty()
            || topology
                .list_shard_groups(shard)
                .all(|(group, _)| record.group_keys.contains_key(&group)),
        "the record lacks a key under which shard {shard} may have issued receipts; pass --key-set with data/{KEY_SET_FILE} of an agent that ran until the outage"
    );
    Ok(paths
        .iter()
        .map(|path| files::read_json(path))
        .collect::<Result<_, _>>()?)
}

fn recover_shard(
    authority: &Authority,
    shard: ShardId,
    paths: &[PathBuf],
    key_sets: &[KeySetFile],
) -> anyhow::Result<()> {
    let consents = paths.iter().map(|path| files::read_json(path));
    authority.declare_recovery(shard, &consents.collect::<Result<Vec<_>, _>>()?, key_sets)?;
    let record = authority.bundle.read_record()?;
    let epoch = record.get_epoch(shard);
    let recovery = record
        .find_recovery(shard, epoch)
        .context("the record lacks the recovery")?;
    let copy = recovery.get_copy();
    println!(
        "declared epoch {epoch} of shard {shard} from copy {}\nIt serves once replicas {:?} run. Tell the banks that jobs decided from {} on may be lost.",
        copy.digest,
        recovery.list_founders(),
        copy.complete_before
    );
    Ok(())
}

fn parse_timestamp(text: &str) -> serde_json::Result<Timestamp> {
    serde_json::from_value(text.into())
}

/// Fails unless an agent's `request` has another root secret exactly if `is_secret_lost`.
fn check_root_secret(
    authority: &Authority,
    request: &JoinRequest,
    is_secret_lost: bool,
) -> anyhow::Result<()> {
    let has_other_secret =
        (request.find_bank_with_other_secret(&authority.bundle.read_topology()?)).is_some();
    anyhow::ensure!(
        !is_secret_lost || has_other_secret || !matches!(request.name, NodeId::Agent(_)),
        "{} keeps its bank's root secret; omit --accept-data-loss, or record the loss of an earlier secret with \
         --lost-secret-used-until, a time by which every agent with that secret had stopped",
        request.name
    );
    anyhow::ensure!(
        is_secret_lost || !has_other_secret,
        "{} has another root secret, under which the bank's jobs are unreadable; pass the former one to \
         `keygen --root-secret` and then use `bulwark rotate root-secret`, or --accept-data-loss if it is lost",
        request.name
    );
    Ok(())
}

fn remove_bank(authority: &Authority, bank: BankId) -> anyhow::Result<()> {
    let is_lender = *authority.bundle.read_record()?.get_role(bank) == MemberRole::Lender;
    authority.remove_bank(bank)?;
    if is_lender {
        eprintln!(
            "warning: {bank} was not deactivated first; stop its agents, or install this revision on three replicas of each shard before any agent"
        );
    }
    let topology = authority.bundle.read_topology()?;
    for (shard, spares) in &topology.spares {
        if spares.iter().any(|spare| spare.operator == bank) {
            eprintln!(
                "warning: {bank} still operates a spare worker of shard {shard}; add another bank's spare before that worker stops"
            );
        }
    }
    for (group, entry) in topology.groups {
        if !entry.is_draining && entry.members.iter().any(|member| member.operator == bank) {
            eprintln!(
                "warning: {bank} still operates a member of group {group}; drain the group before that worker stops"
            );
        }
    }
    Ok(())
}

fn rebalance_slots(authority: &Authority, status: &StatusArguments) -> anyhow::Result<()> {
    let (bundle, shards) = (&authority.bundle, authority.list_added_shards()?);
    let (topology, record) = (bundle.read_topology()?, bundle.read_record()?);
    status.check_status(|status| check_shards(status, &topology, &record, &shards))?;
    authority.rebalance_slots()?;
    print_slot_counts(bundle)
}

fn retire_shard(
    authority: &Authority,
    status: &StatusArguments,
    shard: ShardId,
    heir: Option<ShardId>,
) -> anyhow::Result<()> {
    let bundle = &authority.bundle;
    let (topology, record) = (bundle.read_topology()?, bundle.read_record()?);
    let successors = list_successors(&topology, &record, shard)?;
    status.check_status(|status| check_shards(status, &topology, &record, &successors))?;
    authority.retire_shard(shard, heir)?;
    let heir = find_heir(&*bundle.read_record()?, shard)?;
    println!(
        "shard {heir} imports the jobs of shard {shard}, which must keep running until it is removed"
    );
    print_slot_counts(bundle)
}

fn remove_shard(
    authority: &Authority,
    directory: &Path,
    status: &StatusArguments,
    shard: ShardId,
    key_set_paths: Vec<PathBuf>,
) -> anyhow::Result<()> {
    let record = authority.bundle.read_record()?;
    let heir = find_heir(&record, shard)?;
    status.check_status(|status| check_import(status, &record, shard, heir))?;
    let key_sets = match status.force {
        true => load_key_sets(authority, directory, shard, key_set_paths)?,
        false => Vec::new(),
    };
    authority.remove_shard(shard, !status.force, &key_sets)?;
    println!("stop the processes of shard {shard} once every agent has this revision");
    Ok(())
}

fn print_slot_counts(bundle: &PublicBundle) -> anyhow::Result<()> {
    for (shard, slots) in bundle.read_record()?.slots.list_owned_slots() {
        println!("shard {shard} owns {} of 65536 slots", slots.len());
    }
    Ok(())
}

fn activate_policy(
    authority: &Authority,
    status: &StatusArguments,
    policy: &Policy,
) -> anyhow::Result<()> {
    authority.check_policy_version(&policy.get_id())?;
    let record = authority.bundle.read_record()?;
    status.check_status(|status| check_policy(status, &record, policy))?;
    Ok(authority.activate_policy(policy.get_id())?)
}

fn configure_settings(authority: &Authority, plan: Plan) -> anyhow::Result<()> {
    plan.check_settings()?;
    authority.change_settings(plan.settings)?;
    for bank in authority.bundle.read_topology()?.banks.into_keys() {
        // A plan may have nothing but settings.
        if !plan.processes.is_empty()
            && !(plan.processes.iter()).any(|process| process.name == NodeId::Agent(bank.into()))
        {
            eprintln!(
                "warning: the plan lacks {bank}, which stays a member until `bulwark authority remove {bank}`"
            );
        }
    }
    Ok(())
}

/// Prints the revision and its fingerprint, which operators compare with the authority's.
pub fn print_revision(action: &str, bundle: &PublicBundle) -> anyhow::Result<()> {
    let topology = bundle.read_topology()?;
    println!(
        "{action} revision {}: {}",
        topology.revision,
        describe_topology(&topology)
    );
    println!("fingerprint {}", bundle.compute_fingerprint()?);
    if let Some(fingerprint) = bundle.compute_history_fingerprint()? {
        println!("key history {fingerprint}");
    }
    let record = bundle.read_record()?;
    println!(
        "record {} of cluster {}",
        record.get_id().digest,
        record.cluster_id
    );
    for &bank in topology.banks.keys() {
        if *record.get_role(bank) == MemberRole::Inactive {
            eprintln!("note: {bank} is no member until `bulwark authority activate {bank}`");
        }
    }
    if let Err(error) = topology.validate_guest_supply() {
        eprintln!("warning: {error}");
    }
    Ok(())
}

fn load_requests(paths: &[PathBuf]) -> Result<Vec<JoinRequest>, DeployError> {
    paths.iter().map(|path| JoinRequest::load(path)).collect()
}
