//! The requirements that the scheduler misses with the default seed, each with a bound on its size. Their tests are
//! expected failures, and enforce all their other requirements. `journal/admission-latency-and-queue.md` has the causes.

#[rustfmt::skip]
pub const KNOWN_MISSES: &[(&str, f64)] = &[
    ("AgentCpu, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1400.0),
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1900.0),
    ("AgentCpu, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1900.0),
    ("LeaderLink, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 840.0),
    ("LeaderLink, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1200.0),
    ("SharedHost, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1300.0),
    ("SharedHost, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1500.0),
    ("SharedHost, 700/s, DeadBank, 75 ms: percent refused or late", 2.1),
    ("SubmitterLink, 2 x: percent unused", 80.0),
    ("SubmitterLink, 4 x: percent unused", 87.0),
    ("Triples, 3000/s, DeadBank, 75 ms: percent refused or late", 0.14),
    ("Workers, 20 ms, 4 x 3000/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 830.0),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: p99 of refusals", 1900.0),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms, two agents: percent late", 0.11),
    ("Workers, 35 ms, 4 x 233/s from 0 ms, timeout 3000 ms: p99 of refusals", 1900.0),
    ("Workers, 35 ms, 4 x 233/s from 5000 ms, timeout 3000 ms: p99 of refusals", 1900.0),
    ("cold, AgentCpu, SlowFsync(300): percent refused or late", 24.0),
    ("cold, LeaderLink, SlowFsync(300): percent refused or late", 5.3),
    ("cold, SharedHost, SlowFsync(300): percent refused or late", 4.8),
    ("cold, Triples, SlowFsync(300): percent refused or late", 4.5),
    ("cold, Workers, SlowFsync(300): percent refused or late", 7.6),
    ("review, AgentCpu, 20 ms, 350/s: percent unused", 35.0),
    ("review, AgentCpu, 20 ms, 70/s: percent unused", 35.0),
    ("review, LeaderLink, 20 ms, 350/s: percent unused", 37.0),
    ("review, LeaderLink, 20 ms, 70/s: percent unused", 31.0),
    ("review, SharedHost, 20 ms, 350/s: percent unused", 37.0),
    ("review, SharedHost, 20 ms, 70/s: percent unused", 30.0),
];
