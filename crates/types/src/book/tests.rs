use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{ids::ShardId, keys::RootSecret};

const NOW: Timestamp = Timestamp(1_000_000);

fn build_agreement(secret_seed: u64, agent_index: u8) -> BookAgreement {
    let secret = RootSecret::generate(&mut ChaCha8Rng::seed_from_u64(secret_seed));
    BookAgreement::new(&secret, agent_index, FutureBooks::new())
}

fn build_book(as_of_ms: u64, rows: u8) -> BookVersion {
    BookVersion {
        as_of: Timestamp(as_of_ms),
        digest: [rows; 16],
        is_postdated: false,
    }
}

#[derive(Clone, Copy, Default)]
struct Shard {
    record: BookRecord,
    history: u64,
    used_shard_count: u16,
}

/// One bank with two agents.
struct World {
    shards: Vec<Shard>,
    agents: [BookAgreement; 2],
    books: [BookVersion; 2],
    /// Whether a refused file has replaced the book of each agent.
    is_replaced: [bool; 2],
    is_following: [bool; 2],
    /// `None` until a host has answered.
    timelines: [Option<Timeline>; 2],
    now: Timestamp,
}

impl World {
    fn new(shard_count: u16) -> Self {
        let shard = Shard {
            used_shard_count: shard_count,
            ..Shard::default()
        };
        let mut world = Self {
            shards: vec![shard; shard_count.into()],
            agents: [0, 1].map(|index| build_agreement(0, index)),
            books: [build_book(1, 1); 2],
            is_replaced: [false; 2],
            is_following: [false; 2],
            timelines: [None; 2],
            now: NOW,
        };
        world.settle_agents(&[0, 1]);
        world
    }

    fn restart_agent(&mut self, agent: usize) {
        self.agents[agent] = build_agreement(0, agent as u8);
    }

    fn begin_exchange(&mut self, agent: usize, shard: usize) -> Exchange {
        let versions = BookVersions {
            is_following: self.is_following[agent],
            timeline: self.timelines[agent].unwrap_or_default(),
            is_timeline_unknown: self.timelines[agent].is_none(),
            active: (!self.is_replaced[agent] && !self.is_following[agent])
                .then_some(self.books[agent]),
            staged: None,
            replaced: self.is_replaced[agent].then_some(self.books[agent]),
        };
        self.agents[agent].update_own_books(versions, Some(self.now));
        self.agents[agent].begin_exchange(ShardId(shard as u16))
    }

    fn serve_report(&mut self, agent: usize, index: usize, report: BookReport) -> BookStatus {
        let shard = &mut self.shards[index];
        let required_count = if (index, shard.history) == (0, 0) {
            0
        } else {
            2
        };
        (shard.record).apply_report(report, agent as u8, required_count, shard.history, self.now);
        BookStatus {
            newest: shard.record.newest,
            followers: shard.record.followers,
            history: shard.history,
            is_confirmed: shard.record.is_confirmed_in(shard.history),
            has_former_jobs: false,
            used_shards: (0..shard.used_shard_count).map(ShardId).collect(),
        }
    }

    fn run_exchange(&mut self, agent: usize, shard: usize) {
        let exchange = self.begin_exchange(agent, shard);
        let status = self.serve_report(agent, shard, exchange.report);
        self.agents[agent].finish_exchange(exchange, status);
    }

    /// Lets `agents` reach every shard, and asserts that they then have nothing more to send.
    fn settle_agents(&mut self, agents: &[usize]) {
        let pairs = itertools::iproduct!(agents.iter().copied(), 0..self.shards.len());
        for (agent, shard) in std::iter::repeat_n(pairs.clone(), 6).flatten() {
            self.run_exchange(agent, shard);
        }
        for (agent, shard) in pairs {
            assert!(!self.agents[agent].needs_exchange(ShardId(shard as u16)));
        }
    }

    /// Returns whether `shard` admits `book` from an agent that has heard of no other.
    fn admits_book(&self, shard: usize, book: BookVersion) -> bool {
        let mut agent = build_agreement(0, 0);
        agent.update_own_books(BookVersions::default(), Some(self.now));
        let shard = &self.shards[shard];
        shard
            .record
            .admits_claim(agent.check_book(book).unwrap(), shard.history)
    }

    fn claim_book(&self, agent: usize, shard: u16) -> Result<BookClaim, BookRefusal> {
        self.agents[agent].claim_book(self.books[agent], ShardId(shard))
    }

    fn check_exclusive(&self, agent: usize) -> Result<(), PendingSwitch> {
        self.agents[agent].check_exclusive(self.books[agent])
    }
}

#[test]
fn switch_is_exclusive_only_once_every_shard_refuses_the_former_book() {
    let mut world = World::new(2);
    world.books[0] = build_book(2, 2);
    (0..3).for_each(|_| world.run_exchange(0, 0));
    assert_eq!(
        world.check_exclusive(0),
        Err(PendingSwitch::Unrecorded(ShardId(1)))
    );
    assert_eq!(
        [0, 1].map(|shard| world.admits_book(shard, world.books[1])),
        [false, true]
    );
    world.settle_agents(&[0]);
    assert_eq!(world.check_exclusive(0), Ok(()));
    assert!(!world.admits_book(1, world.books[1]));
}

#[test]
fn correction_needs_a_later_as_of() {
    let mut world = World::new(2);
    world.books[0] = build_book(1, 2);
    world.settle_agents(&[0, 1]);
    assert_eq!(
        world.claim_book(0, 0),
        Err(BookRefusal::Conflict(Timestamp(1)))
    );
    assert!(!world.admits_book(0, world.books[0]) && world.claim_book(1, 1).is_ok());
}

#[test]
fn earlier_book_with_the_same_rows_is_current() {
    let mut world = World::new(1);
    let former_claim = world.claim_book(1, 0).unwrap();
    world.books[0] = build_book(2, 1);
    world.settle_agents(&[0, 1]);
    let claim = world.claim_book(1, 0).unwrap();
    assert_eq!(world.claim_book(0, 0), Ok(claim));
    assert_ne!(claim.digest, former_claim.digest);
}

#[test]
fn refused_file_suspends_the_former_book_until_its_agent_has_a_valid_one() {
    let mut world = World::new(2);
    for next_book in [build_book(1, 1), build_book(1, 1), build_book(10, 2)] {
        world.is_replaced[0] = true;
        world.settle_agents(&[0, 1]);
        assert!(world.claim_book(1, 0).is_err() && !world.admits_book(1, world.books[1]));
        (world.is_replaced[0], world.books[0]) = (false, build_book(0, 0));
        world.settle_agents(&[0, 1]);
        assert!(world.claim_book(0, 0).is_err() && world.claim_book(1, 0).is_err());
        world.books = [next_book; 2];
        world.settle_agents(&[0, 1]);
        assert_eq!(world.check_exclusive(1), Ok(()));
    }
}

#[test]
fn future_book_locks_no_bank_out() {
    let mut world = World::new(1);
    world.books[0] = build_book(NOW.0 + MAX_AS_OF_SKEW_MS + 1, 2);
    world.settle_agents(&[0]);
    assert!(matches!(
        world.claim_book(0, 0),
        Err(BookRefusal::Future(_))
    ));
    // The shard also refuses it from an agent whose estimate of ledger time is wrong.
    world.restart_agent(0);
    let versions = BookVersions {
        active: Some(world.books[0]),
        ..BookVersions::default()
    };
    world.agents[0].update_own_books(versions, Some(NOW.add_ms(1)));
    let report = world.agents[0].begin_exchange(ShardId(0)).report;
    assert_eq!(report.newest.unwrap().claim.as_of, world.books[0].as_of);
    world.serve_report(0, 0, report);
    assert!(world.admits_book(0, world.books[1]));
}

#[test]
fn only_shard_needs_all_agents_or_a_later_book_after_a_restore() {
    let restore_shard = || {
        let mut world = World::new(1);
        let backup = world.shards[0];
        world.books[0] = build_book(2, 2);
        world.settle_agents(&[0]);
        world.shards[0] = Shard {
            history: 1,
            ..backup
        };
        world.run_exchange(1, 0);
        assert_eq!(
            world.claim_book(1, 0),
            Err(BookRefusal::NoAnswer(ShardId(0)))
        );
        world.settle_agents(&[1]);
        assert_eq!(
            world.claim_book(1, 0),
            Err(BookRefusal::Unconfirmed(ShardId(0)))
        );
        assert!(!world.admits_book(0, world.books[1]));
        world
    };
    let mut world = restore_shard();
    world.restart_agent(0);
    world.settle_agents(&[0]);
    assert_eq!(
        world.books.map(|book| world.admits_book(0, book)),
        [true, false]
    );

    let mut world = restore_shard();
    world.now = NOW.add_ms(MAX_AS_OF_SKEW_MS + 1);
    world.books[1] = build_book(world.now.0, 3);
    world.settle_agents(&[1]);
    assert_eq!(world.check_exclusive(1), Ok(()));
}

#[test]
fn agent_with_a_replaced_book_relays_the_newest_to_an_added_shard() {
    let mut world = World::new(1);
    world.books[0] = build_book(2, 2);
    world.settle_agents(&[0]);
    world.shards.push(Shard::default());
    (world.shards.iter_mut()).for_each(|shard| shard.used_shard_count = 2);
    world.restart_agent(1);
    world.run_exchange(1, 1);
    world.settle_agents(&[1]);
    assert_eq!(
        world.books.map(|book| world.admits_book(1, book)),
        [true, false]
    );
}

#[test]
fn bank_has_no_outage_while_its_agent_learns_of_a_rebalance() {
    let mut world = World::new(1);
    world.shards.push(world.shards[0]);
    world.shards[1].record = BookRecord::default();
    world.settle_agents(&[0, 1]);
    (world.shards.iter_mut()).for_each(|shard| shard.used_shard_count = 2);
    for shard in [1, 1, 1, 0, 1] {
        assert_eq!(
            world.claim_book(0, 1),
            Err(BookRefusal::NoAnswer(ShardId(1)))
        );
        world.run_exchange(0, shard);
    }
    assert!(world.claim_book(0, 1).is_ok());
}

#[test]
fn shard_that_is_restored_during_a_switch_must_record_the_book_again() {
    let mut world = World::new(2);
    let backup = world.shards[1];
    world.books[0] = build_book(2, 2);
    world.run_exchange(0, 1);
    world.shards[1] = Shard {
        history: 1,
        ..backup
    };
    world.settle_agents(&[1]);
    world.run_exchange(0, 0);
    assert!(world.admits_book(1, world.books[1]) && world.check_exclusive(0).is_err());
}

#[test]
fn record_that_was_read_before_a_restore_is_not_relayed() {
    let mut world = World::new(2);
    let backup = world.shards[1];
    world.books[0] = build_book(2, 2);
    world.settle_agents(&[0]);
    world.shards[1] = Shard {
        history: 1,
        ..backup
    };
    (0..3).for_each(|_| world.run_exchange(1, 1));
    assert!(!world.admits_book(1, world.books[1]));
}

#[test]
fn shard_that_a_switch_can_omit_is_not_confirmed() {
    for (used_shard_count, agents) in [(1, &[0, 1][..]), (2, &[1])] {
        let mut world = World::new(1);
        world.shards.push(Shard {
            used_shard_count,
            ..Shard::default()
        });
        world.settle_agents(agents);
        world.books[0] = build_book(2, 2);
        (0..2).for_each(|_| world.run_exchange(0, 0));
        assert_eq!(world.check_exclusive(0), Ok(()));
        assert!(!world.admits_book(1, world.books[1]));
    }
}

#[test]
fn book_stays_current_under_a_new_root_secret() {
    let mut world = World::new(2);
    world.agents = [0, 1].map(|index| build_agreement(1, index));
    world.settle_agents(&[0, 1]);
    assert_eq!(world.check_exclusive(1), Ok(()));
}

/// Messages are delayed and lost, agents restart with empty disks and switch at any time, a shard is
/// added, and any shard is restored from any earlier state.
#[test]
fn no_shard_admits_a_book_from_before_an_exclusive_one() {
    let mut switch_count = 0;
    for seed in 0..150 {
        let (mut rng, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new(2));
        world.shards.push(Shard {
            used_shard_count: 2,
            ..Shard::default()
        });
        let mut backups = vec![world.shards.clone()];
        let mut exchanges: [[Option<_>; 3]; 2] = Default::default();
        let (mut book_count, mut exclusive_number, mut is_reachable) = (1, 1, [[true; 3]; 2]);
        for _ in 0..1500 {
            let (agent, shard) = (rng.random_range(0..2), rng.random_range(0..3));
            match rng.random_range(0..100) {
                0 | 1 => {
                    book_count += 1;
                    world.books[agent] = build_book(book_count.into(), book_count);
                    backups.push(world.shards.clone());
                }
                2 | 3 => {
                    world.shards[shard].record =
                        backups[rng.random_range(0..backups.len())][shard].record;
                    world.shards[shard].history += 1;
                }
                4 => {
                    // The cluster record outlasts a restart, and every shard logs it before it answers.
                    if world.agents[agent].list_used_shards().len() == 3 {
                        (world.shards.iter_mut()).for_each(|shard| shard.used_shard_count = 3);
                    }
                    world.restart_agent(agent);
                    exchanges[agent] = Default::default();
                }
                5 => world.shards[shard].used_shard_count = 3,
                6..12 => is_reachable[agent][shard] = rng.random_bool(0.7),
                12 => exchanges[agent][shard] = None,
                _ if !is_reachable[agent][shard] => {}
                _ => {
                    exchanges[agent][shard] = match exchanges[agent][shard].take() {
                        None => Some((world.begin_exchange(agent, shard), None)),
                        Some((exchange, None)) => {
                            let status = world.serve_report(agent, shard, exchange.report);
                            Some((exchange, Some(status)))
                        }
                        Some((exchange, Some(status))) => {
                            world.agents[agent].finish_exchange(exchange, status);
                            None
                        }
                    }
                }
            }
            let number = world.books[agent].digest[0];
            if number > exclusive_number && world.check_exclusive(agent).is_ok() {
                (exclusive_number, switch_count) = (number, switch_count + 1);
            }
            let former_book = build_book((exclusive_number - 1).into(), exclusive_number - 1);
            assert!(
                (0..3).all(|shard| !world.admits_book(shard, former_book)),
                "seed {seed}"
            );
        }
        (world.shards.iter_mut()).for_each(|shard| shard.used_shard_count = 3);
        world.books = [build_book(book_count.into(), book_count); 2];
        world.settle_agents(&[0, 1]);
        assert_eq!(world.check_exclusive(0), Ok(()), "seed {seed}");
    }
    assert!(switch_count > 100, "{switch_count}");
}

#[test]
fn future_book_stays_refused_after_its_as_of_has_passed() {
    let mut world = World::new(1);
    world.books[0] = build_book(NOW.0 + 3_600_000, 2);
    world.settle_agents(&[0, 1]);
    world.books[1] = build_book(NOW.0, 3);
    world.settle_agents(&[0, 1]);
    assert_eq!(world.check_exclusive(1), Ok(()));
    world.now = world.books[0].as_of;
    world.settle_agents(&[0, 1]);
    assert_eq!(world.claim_book(0, 0), Err(BookRefusal::Future(world.now)));
    assert_eq!(world.check_exclusive(1), Ok(()));
}

#[test]
fn postdated_file_is_refused_by_an_agent_that_starts_after_its_as_of() {
    let mut world = World::new(1);
    world.books[0] = BookVersion {
        is_postdated: true,
        ..build_book(NOW.0, 2)
    };
    world.restart_agent(0);
    world.settle_agents(&[0, 1]);
    assert_eq!(world.claim_book(0, 0), Err(BookRefusal::Future(NOW)));
    assert_eq!(world.check_exclusive(1), Ok(()));
}

#[test]
fn follower_supersedes_every_book_from_before_it_stopped_following() {
    let mut world = World::new(2);
    world.is_following[0] = true;
    world.settle_agents(&[0]);
    // The follower is down while its sibling gets a later export.
    world.now = NOW.add_ms(1000);
    world.books = [build_book(world.now.0, 2); 2];
    world.restart_agent(1);
    world.settle_agents(&[1]);
    assert_eq!(world.claim_book(1, 0), Err(BookRefusal::Followed(0)));
    assert!((0..2).all(|shard| !world.admits_book(shard, world.books[1])));

    (world.now, world.is_following[0]) = (NOW.add_ms(2000), false);
    world.restart_agent(0);
    world.settle_agents(&[0, 1]);
    for index in 0..2 {
        assert!(world.claim_book(index, 0).is_err() && !world.admits_book(index, world.books[1]));
    }
    world.books[1] = build_book(world.now.0, 2);
    world.settle_agents(&[0, 1]);
    assert_eq!(
        [0, 1].map(|agent| world.check_exclusive(agent)),
        [Ok(()); 2]
    );
    assert!((0..2).all(|shard| world.admits_book(shard, world.books[1])));
}

#[test]
fn restored_shard_admits_no_book_from_before_a_follower() {
    for shard_count in [1, 2] {
        let mut world = World::new(shard_count);
        let backup = world.shards[0];
        world.is_following[0] = true;
        world.settle_agents(&[0]);
        world.shards[0] = Shard {
            history: 1,
            ..backup
        };
        for agent in [1, 0] {
            world.restart_agent(agent);
            world.settle_agents(&[agent]);
            assert!(!world.admits_book(0, world.books[1]));
        }
        assert!(world.shards[0].record.is_confirmed_in(1));
    }
}

#[test]
fn future_follower_entry_locks_no_bank_out() {
    let (mut world, mut report) = (World::new(1), BookReport::default());
    (report.followers).update_agent(0, true, NOW.add_ms(MAX_AS_OF_SKEW_MS + 1));
    world.serve_report(0, 0, report);
    assert!(world.admits_book(0, world.books[1]));
}

#[test]
fn agent_that_has_missed_a_failover_is_refused_until_it_has_the_timeline_or_that_is_given_up() {
    let mut world = World::new(2);
    world.is_following = [true; 2];
    for (agent, timeline, is_refused) in [
        (0, Some((7, 1)), false),
        (1, Some((7, 2)), true),
        (1, None, true),
        (0, Some((7, 2)), false),
        (1, Some((7, 3)), true),
        (1, Some((7, 2)), false),
        (1, Some((8, 5)), false),
    ] {
        world.timelines[agent] = timeline.map(|(system_identifier, number)| Timeline {
            system_identifier,
            number,
        });
        // The agents learn of each other only from the shards, and forget everything in between.
        for agent in [agent, 0] {
            world.now = world.now.add_ms(1);
            world.restart_agent(agent);
            world.settle_agents(&[agent]);
        }
        let expected = is_refused.then_some(1);
        assert_eq!(
            world.agents[0].check_timeline().err(),
            expected.map(BookRefusal::EarlierTimeline),
            "{timeline:?}"
        );
        for shard in &world.shards {
            let table = shard.record.followers.timelines;
            assert_eq!(
                [0, 1].map(|index| table.find_later_agent(index)),
                [expected, None]
            );
        }
    }
}
