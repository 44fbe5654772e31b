//! The requirements that the scheduler misses, each with a bound on its size. `journal/admission-scheduler.md` has
//! the causes. Every other run meets its whole requirement.

#[rustfmt::skip]
pub const KNOWN_MISSES: &[(&str, f64)] = &[
    ("AgentCpu, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 870.0),
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1400.0),
    ("AgentCpu, other banks beside a burst: percent refused or late", 1.2),
    ("LeaderLink, 0.75, Some(DeadBank): percent refused or late", 0.016),
    ("LeaderLink, 0.95, None: percent refused or late", 2.6),
    ("LeaderLink, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 950.0),
    ("LeaderLink, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1500.0),
    ("LeaderLink, other banks beside a burst: percent refused or late", 3.0),
    ("SharedHost, 1.4 x 233/s, 3000 ms: percent late", 0.66),
    ("SharedHost, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms: p99 of refusals", 1300.0),
    ("SharedHost, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 870.0),
    ("SharedHost, 700/s, DeadBank, 75 ms: percent refused or late", 0.22),
    ("SharedHost, after a slowdown: percent of the capacity unused", 14.0),
    ("SubmitterLink, 2 x: percent unused", 80.0),
    ("SubmitterLink, 4 x: percent unused", 87.0),
    ("Triples, 3000/s, DeadBank, 75 ms: percent refused or late", 0.016),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1500.0),
    ("Workers, 35 ms, 4 x 233/s from 5000 ms, timeout 3000 ms: p99 of refusals", 2000.0),
    ("Workers, 70/s, None: percent late", 1.2),
    ("Workers, 700/s, Some((5000, Slowdown(5.0))): percent late", 4.8),
    ("Workers, other banks beside a burst: percent refused or late", 1.3),
    ("review, AgentCpu, 20 ms, 350/s: percent unused", 34.0),
    ("review, AgentCpu, 20 ms, 70/s: percent unused", 32.0),
    ("review, LeaderLink, 20 ms, 350/s: percent unused", 51.0),
    ("review, LeaderLink, 20 ms, 70/s: percent unused", 35.0),
    ("review, SharedHost, 20 ms, 350/s: percent unused", 51.0),
    ("review, SharedHost, 20 ms, 70/s: percent unused", 35.0),
];
