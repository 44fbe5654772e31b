use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::*;

const START_MS: i64 = 1_000_000_000;

/// The clocks of replica 0.
struct Fixture {
    clock: LedgerClock,
    instant: Instant,
    true_ms: i64,
    own_error_ms: i64,
}

fn convert_ms(milliseconds: i64) -> Duration {
    Duration::from_millis(milliseconds as u64)
}

impl Fixture {
    fn new() -> Self {
        let (instant, wall_time) = (Instant::now(), convert_ms(START_MS));
        Self {
            clock: LedgerClock::new(&Config::new(0, 5), ClockReading { instant, wall_time }),
            instant,
            true_ms: START_MS,
            own_error_ms: 0,
        }
    }

    fn read_clocks(&self) -> ClockReading {
        ClockReading {
            instant: self.instant,
            wall_time: convert_ms(self.true_ms + self.own_error_ms),
        }
    }

    fn pause_process(&mut self, duration_ms: i64) {
        self.instant += convert_ms(duration_ms);
        self.true_ms += duration_ms;
    }

    fn advance_time(&mut self, duration_ms: i64) {
        for _ in 0..duration_ms {
            self.pause_process(1);
            self.measure_error_ms();
        }
    }

    fn measure_error_ms(&mut self) -> Option<i64> {
        Some(self.clock.read_time(self.read_clocks())?.time_ms as i64 - self.true_ms)
    }

    fn receive_message(&mut self, index: ReplicaIndex, error_ms: i64) {
        let time = MessageTime {
            wall_time_ms: (self.true_ms + error_ms) as u64,
            has_ledger_time: true,
        };
        (self.clock).record_message_time(index, time, self.read_clocks());
    }

    /// Runs a round of probes with the one-way `delays_ms`. `errors_ms` starts with the own clock's.
    fn sample_with_delays(&mut self, errors_ms: &[i64], delays_ms: [i64; 2]) -> Option<i64> {
        self.own_error_ms = errors_ms[0];
        self.advance_time(1);
        let (sent_at, answered_ms) = (self.instant, self.true_ms + delays_ms[0]);
        self.advance_time(delays_ms[0] + delays_ms[1]);
        let reading = self.read_clocks();
        for (index, error_ms) in (1..).zip(&errors_ms[1..]) {
            (self.clock).add_sample(index, convert_ms(answered_ms + error_ms), sent_at, reading);
        }
        self.measure_error_ms()
    }

    fn sample_clocks(&mut self, errors_ms: &[i64]) -> Option<i64> {
        self.sample_with_delays(errors_ms, [0, 0])
    }
}

#[test]
fn two_wrong_clocks_do_not_move_ledger_time() {
    for errors_ms in [
        [9000, 9000, -3, 0, 4],
        [-9000, -9000, -3, 0, 4],
        [9000, -9000, -3, 0, 4],
    ] {
        assert_eq!(Fixture::new().sample_clocks(&errors_ms), Some(0));
    }
}

#[test]
fn no_time_exists_until_a_majority_agrees() {
    assert_eq!(Fixture::new().sample_clocks(&[9000, 9000, 0, 0]), None);
}

#[test]
fn ledger_time_ceases_during_a_disagreement() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0, 0, 0]);
    assert_eq!(fixture.sample_clocks(&[0, 0, 9000]), None);
    assert_eq!(fixture.sample_clocks(&[0, -9000, -3000]), None);
    fixture.advance_time(60_000);
    assert_eq!(fixture.sample_clocks(&[0, 9000, 9000]), None);
    assert_eq!(fixture.sample_clocks(&[5000, 9000, 9000]), None);
    fixture.pause_process(60_000);
    assert_eq!(fixture.sample_clocks(&[5000, 9000, 9000]), None);
    assert_eq!(fixture.sample_clocks(&[5000, 9000, 0, 0, 0]), Some(0));
}

#[test]
fn silent_peers_are_probed_before_their_samples_expire() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 5]);
    fixture.advance_time(700);
    assert!(!fixture.clock.poll_probes(fixture.read_clocks()));
    fixture.advance_time(100);
    assert!(fixture.clock.poll_probes(fixture.read_clocks()));
    assert!(!fixture.clock.poll_probes(fixture.read_clocks()));
    assert_eq!(fixture.measure_error_ms(), Some(0));
    fixture.advance_time(500);
    assert_eq!(fixture.measure_error_ms(), None);
}

#[test]
fn time_does_not_decrease_when_all_clocks_step_back() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 5]);
    let applied_ms = fixture.true_ms;
    fixture.clock.observe_time(applied_ms as u64);
    let error_ms = fixture.sample_clocks(&[-9000; 5]);
    assert_eq!(error_ms, Some(applied_ms - fixture.true_ms));
}

#[test]
fn time_runs_on_after_wrong_clocks_are_corrected_and_then_meets_them() {
    let mut fixture = Fixture::new();
    let error_ms = fixture.sample_clocks(&[2000; 5]).unwrap();
    (fixture.clock).observe_time((fixture.true_ms + error_ms) as u64);
    for second in 0..2100 {
        let error_ms = fixture.sample_clocks(&[0; 5]).unwrap();
        let expected_ms = (2000 - second).max(0);
        assert!(
            (error_ms - expected_ms).abs() <= 3,
            "{error_ms} at {second}"
        );
        let time = fixture.clock.read_time(fixture.read_clocks()).unwrap();
        assert_eq!(time.lead_ms as i64, error_ms);
        fixture.clock.observe_time(time.time_ms);
        fixture.pause_process(999);
    }
}

#[test]
fn only_a_forward_step_ends_the_measured_interval() {
    let mut fixture = Fixture::new();
    let mut read_start = |pause_ms, error_ms| {
        fixture.pause_process(pause_ms);
        fixture.sample_clocks(&[error_ms; 5]);
        fixture.sample_clocks(&[error_ms; 5]);
        let time = fixture.clock.read_time(fixture.read_clocks()).unwrap();
        time.steady_since_ms as i64 - START_MS
    };
    let first_start = read_start(0, 0);
    assert_eq!(read_start(60_000, 0), first_start);
    assert_eq!(read_start(0, 100), first_start);
    assert!(read_start(0, 1000) >= 61_000);
}

#[test]
fn one_slow_exchange_neither_sets_nor_moves_the_time() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.sample_with_delays(&[0; 5], [101, 0]), None);
    assert_eq!(fixture.sample_clocks(&[0; 5]), Some(0));
    for delays_ms in [[400, 0], [0, 400]] {
        let error_ms = fixture.sample_with_delays(&[0; 5], delays_ms).unwrap();
        assert!(error_ms.abs() <= 1, "error_ms is {error_ms}");
    }
}

#[test]
fn a_step_of_the_monotonic_clock_does_not_move_ledger_time() {
    for step_ms in [51, 400, 3_600_000] {
        for own_error_ms in [0, step_ms] {
            let mut fixture = Fixture::new();
            fixture.sample_clocks(&[0; 5]);
            let sent_at = fixture.instant;
            fixture.instant += convert_ms(step_ms);
            fixture.own_error_ms = own_error_ms;
            let (wall_time, reading) = (convert_ms(fixture.true_ms), fixture.read_clocks());
            for index in 1..5 {
                fixture.clock.add_sample(index, wall_time, sent_at, reading);
            }
            assert_eq!(fixture.measure_error_ms(), None);
            // A second replica on the same host has the same step.
            assert_eq!(fixture.sample_clocks(&[own_error_ms, step_ms]), None);
            let errors_ms = [own_error_ms, step_ms, 0, 0, 0];
            assert_eq!(fixture.sample_clocks(&errors_ms), Some(0));
        }
    }
}

#[test]
fn a_suspended_host_has_no_time_until_its_peers_answer() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 5]);
    fixture.advance_time(1);
    fixture.true_ms += 5000;
    assert_eq!(fixture.measure_error_ms(), None);
    assert_eq!(fixture.sample_clocks(&[0; 5]), Some(0));
}

#[test]
fn three_correct_clocks_bound_the_lag_at_any_delays() {
    let error_ms = Fixture::new().sample_clocks(&[-135, -135, -45, 20]);
    assert_eq!(error_ms, Some(-94));
    let mut random = ChaCha12Rng::seed_from_u64(0);
    let mut agreement_count = 0;
    for _ in 0..2000 {
        let mut errors_ms = [50, 50, 50, 300, 300].map(|limit| random.random_range(-limit..=limit));
        errors_ms.shuffle(&mut random);
        let errors_ms = &errors_ms[..random.random_range(3..=5)];
        let round_trip_ms = random.random_range(0..=200);
        let request_ms = random.random_range(0..=round_trip_ms);
        let delays_ms = [request_ms, round_trip_ms - request_ms];
        let mut fixture = Fixture::new();
        for _ in 0..MIN_SLOW_SAMPLE_COUNT {
            if let Some(error_ms) = fixture.sample_with_delays(errors_ms, delays_ms) {
                assert!(error_ms >= -100, "{error_ms}: {errors_ms:?}, {delays_ms:?}");
                agreement_count += 1;
            }
        }
    }
    assert!(agreement_count > 1000);
}

#[test]
fn a_later_pause_does_not_confirm_a_step() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 3]);
    fixture.instant += convert_ms(3_600_000);
    for _ in 0..3 {
        assert_eq!(fixture.sample_clocks(&[3_600_000, 0, 0]), None);
        fixture.pause_process(1000);
    }
    assert_eq!(fixture.sample_clocks(&[0; 3]), Some(0));
}

#[tokio::test(start_paused = true)]
async fn one_message_reveals_a_pause_that_stopped_both_clocks() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 3]);
    fixture.true_ms += 3000;
    fixture.own_error_ms = -3000;
    fixture.advance_time(1);
    fixture.receive_message(1, 0);
    // Peer 2 acknowledged the entry before the pause.
    fixture.receive_message(2, -3000);
    assert_eq!(fixture.measure_error_ms(), None);
    fixture.receive_message(2, 0);
    // This message has waited out the pause.
    fixture.receive_message(1, -3000);
    assert_eq!(fixture.sample_clocks(&[-3000, 0]), None);
    assert_eq!(fixture.sample_clocks(&[-3000, 0, 0]), None);
    assert_eq!(fixture.sample_clocks(&[-3000, 0, 0, 0]), Some(0));
    fixture.instant += convert_ms(400);
    assert_eq!(fixture.sample_clocks(&[0; 3]), Some(0));
}

#[tokio::test(start_paused = true)]
async fn the_messages_of_one_fast_peer_do_not_advance_ledger_time() {
    for replica_count in 3..=5 {
        let mut fixture = Fixture::new();
        fixture.sample_clocks(&vec![0; replica_count as usize]);
        for index in 1..replica_count {
            fixture.receive_message(index, if index == 1 { 3000 } else { 0 });
        }
        let errors_ms = &[0, 3000, 0, 0, 0][..replica_count as usize];
        let expected = (replica_count > 3).then_some(0);
        assert_eq!(fixture.sample_clocks(errors_ms), expected);
        fixture.advance_time(1);
        fixture.receive_message(1, 3040);
        assert_eq!(fixture.measure_error_ms(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_steps_of_two_peers_do_not_advance_ledger_time() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 3]);
    for index in 1..3 {
        fixture.receive_message(index, 3000);
    }
    assert_eq!(fixture.measure_error_ms(), None);
    assert_eq!(fixture.sample_clocks(&[0, 3000, 3000, 0]), None);
    assert_eq!(fixture.sample_clocks(&[0, 3000, 3000, 0, 0]), Some(0));
}

#[tokio::test(start_paused = true)]
async fn stopped_clocks_give_no_time_if_both_peers_have_stalled() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 3]);
    fixture.true_ms += 3000;
    fixture.own_error_ms = -3000;
    for index in 1..3 {
        fixture.receive_message(index, 0);
    }
    assert_eq!(fixture.sample_clocks(&[-3000, 0, 0]), None);
    assert_eq!(fixture.sample_clocks(&[-3000, 0, 0, 0]), Some(0));
}

#[test]
fn a_fast_own_clock_among_three_does_not_advance_ledger_time() {
    let mut fixture = Fixture::new();
    for own_error_ms in (0..1000).step_by(40) {
        let error_ms = fixture.sample_clocks(&[own_error_ms, 0, 0]);
        assert!(error_ms <= Some(100), "ledger time follows the fast clock");
        assert!(error_ms.is_some() || own_error_ms > 100);
        fixture.advance_time(500);
        fixture.instant += convert_ms(40);
    }
    // The peers' samples expire.
    fixture.advance_time(6000);
    assert_eq!(fixture.sample_clocks(&[1000]), None);
    assert_eq!(fixture.sample_clocks(&[1000, 0, 0, 0]), Some(0));
}

#[test]
fn the_samples_of_failed_peers_do_not_confirm_a_fast_own_clock() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 5]);
    for own_error_ms in (0..400).step_by(40) {
        let error_ms = fixture.sample_clocks(&[own_error_ms, 0, 0]);
        assert!(error_ms <= Some(100), "error_ms is {error_ms:?}");
        fixture.advance_time(500);
        fixture.instant += convert_ms(40);
    }
}

#[tokio::test(start_paused = true)]
async fn two_fast_peers_among_three_do_not_advance_ledger_time() {
    let mut fixture = Fixture::new();
    for error_ms in (0..1000).step_by(40) {
        fixture.sample_clocks(&[0, error_ms, error_ms]);
        (1..3).for_each(|index| fixture.receive_message(index, error_ms));
        let own_error_ms = fixture.measure_error_ms();
        assert!(
            own_error_ms <= Some(100),
            "ledger time follows the two fast clocks"
        );
        fixture.advance_time(500);
    }
}

#[test]
fn a_slow_own_clock_and_a_slow_peer_among_three_do_not_delay_ledger_time() {
    let mut fixture = Fixture::new();
    for lag_ms in (0..1000).step_by(40) {
        let error_ms = fixture.sample_clocks(&[-lag_ms, -lag_ms, 0]);
        assert!(
            error_ms.is_none_or(|error_ms| error_ms >= -100),
            "ledger time follows the two slow clocks"
        );
        fixture.advance_time(500);
        fixture.true_ms += 40;
        fixture.own_error_ms -= 40;
    }
}

#[test]
fn probes_that_wait_for_one_pause_of_their_peers_do_not_advance_ledger_time() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 5]);
    fixture.pause_process(100);
    fixture.advance_time(1);
    let mut send_times = Vec::new();
    for _ in 0..20 {
        send_times.push(fixture.instant);
        fixture.advance_time(16);
    }
    let reading = fixture.read_clocks();
    for sent_at in send_times {
        for index in 1..3 {
            (fixture.clock).add_sample(index, reading.wall_time, sent_at, reading);
        }
        let error_ms = fixture.measure_error_ms().unwrap();
        assert!(error_ms <= 25, "error_ms is {error_ms}");
    }
}

#[test]
fn slewing_one_of_three_clocks_does_not_advance_ledger_time() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[-3000, 0, 0, 0, 0]);
    fixture.advance_time(6000);
    for own_error_ms in (-3000..0).step_by(40) {
        fixture.advance_time(500);
        fixture.instant += convert_ms(40);
        let error_ms = fixture.sample_clocks(&[own_error_ms, 0, 0]);
        assert_eq!(error_ms, (own_error_ms >= -100).then_some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn samples_from_before_a_stop_of_both_clocks_form_no_majority() {
    let mut fixture = Fixture::new();
    fixture.sample_clocks(&[0; 5]);
    fixture.true_ms += 3000;
    fixture.own_error_ms = -3000;
    fixture.receive_message(1, 0);
    assert_eq!(fixture.sample_clocks(&[-3000, 0, 0]), None);
}
