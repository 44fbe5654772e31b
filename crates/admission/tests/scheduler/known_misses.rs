//! The requirements that the scheduler misses, each with a bound on its size. `journal/admission-scheduler.md` has
//! the causes. Every other run meets its whole requirement.

#[rustfmt::skip]
pub const KNOWN_MISSES: &[(&str, f64)] = &[
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1300.0),
    ("LeaderLink, 0.75, Some(DeadBank): percent refused or late", 0.016),
    ("LeaderLink, 0.95, None: percent refused or late", 2.5),
    ("LeaderLink, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 990.0),
    ("LeaderLink, 250/s, 3000 ms: percent refused or late", 0.15),
    ("LeaderLink, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1400.0),
    ("LeaderLink, 4/s, None: percent late", 6.3),
    ("SharedHost, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 900.0),
    ("SharedHost, 700/s, DeadBank, 75 ms: percent refused or late", 0.22),
    ("SharedHost, 700/s, Failover(1300), 75 ms: percent refused or late", 5.0),
    ("SharedHost, 700/s, SlowBank(1500), 75 ms: percent refused or late", 0.7),
    ("Triples, 3000/s, DeadBank, 75 ms: percent refused or late", 0.016),
    ("Triples, 3000/s, Failover(1300), 75 ms: percent refused or late", 2.1),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1300.0),
    ("Workers, 5 ms, 2 x 140/s from 5000 ms, timeout 3000 ms: p99 of refusals", 2100.0),
    ("Workers, 70/s, None: percent late", 1.2),
    ("Workers, 700/s, Some((5000, Slowdown(5.0))): percent late", 3.9),
    ("review, AgentCpu, 20 ms, 70/s: percent unused", 38.0),
    ("review, AgentCpu, 20 ms, 350/s: percent unused", 38.0),
    ("review, LeaderLink, 20 ms, 70/s: percent unused", 38.0),
    ("review, LeaderLink, 20 ms, 350/s: percent unused", 52.0),
    ("review, SharedHost, 20 ms, 70/s: percent unused", 38.0),
    ("review, SharedHost, 20 ms, 350/s: percent unused", 52.0),
];
