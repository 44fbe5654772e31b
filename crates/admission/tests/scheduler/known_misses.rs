//! The requirements that the scheduler misses, each with a bound on its size. `journal/admission-scheduler.md` has
//! the causes. Every other run meets its whole requirement.

#[rustfmt::skip]
pub const KNOWN_MISSES: &[(&str, f64)] = &[
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1300.0),
    ("LeaderLink, 0.75, Some(DeadBank): percent refused or late", 0.016),
    ("LeaderLink, 0.95, None: percent refused or late", 2.7),
    ("LeaderLink, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 980.0),
    ("LeaderLink, 250/s, 3000 ms: percent refused or late", 0.17),
    ("LeaderLink, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1500.0),
    ("LeaderLink, other banks beside a burst: percent refused or late", 3.0),
    ("PausedWorkers(10000), 20/s: ms from its end to the last lost job", 2600.0),
    ("SharedHost, 1.4 x 233/s, 3000 ms: percent late", 0.66),
    ("SharedHost, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 900.0),
    ("SharedHost, 700/s, DeadBank, 75 ms: percent refused or late", 0.22),
    ("SharedHost, 700/s, SlowBank(1500), 75 ms: percent refused or late", 0.7),
    ("SharedHost, after a slowdown: percent of the capacity unused", 15.0),
    ("Stall(10000), 20/s: ms from its end to the last lost job", 2600.0),
    ("Stall(3000), 20/s: ms from its end to the last lost job", 2800.0),
    ("Triples, 3000/s, DeadBank, 75 ms: percent refused or late", 0.016),
    ("Triples, 3000/s, Failover(1300), 75 ms: percent refused or late", 2.2),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1300.0),
    ("Workers, 5 ms, 2 x 140/s from 5000 ms, timeout 3000 ms: p99 of refusals", 2100.0),
    ("Workers, 70/s, None: percent late", 1.2),
    ("Workers, 700/s, Some((5000, Slowdown(5.0))): percent late", 3.9),
    ("review, AgentCpu, 20 ms, 350/s: percent unused", 34.0),
    ("review, AgentCpu, 20 ms, 70/s: percent unused", 32.0),
    ("review, LeaderLink, 20 ms, 350/s: percent unused", 51.0),
    ("review, LeaderLink, 20 ms, 70/s: percent unused", 35.0),
    ("review, SharedHost, 20 ms, 350/s: percent unused", 51.0),
    ("review, SharedHost, 20 ms, 70/s: percent unused", 35.0),
];
